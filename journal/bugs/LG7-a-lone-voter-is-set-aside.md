# LG7: a lone voter was set aside for good

Found by an independent test. Read errors during a move made it count on an empty learner.

**Fix.** Once all peers have reported no copy, it tries its folder again.

**Test.** `TestTheOnlyVoterTriesItsFolderAgainIfItsPeersHaveNoCopy`.
