# CR6: a restart made a vouch do nothing

Found by an independent review of earlier fixes. That a lone voter had gone on without proof was known only to its process, so after a restart its numbers did not leap.

**Fix.** The witness keeps that, and a half that is split off inherits it.

**Test.** `TestALoneVoterThatHasGoneOnStillLeapsAtAVouch`.
