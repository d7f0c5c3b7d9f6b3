# OT7: two copies of a folder voted as one member

Found by an independent test of operations. Both claimed the next incarnation, and each took the saving of the other's claim for that of its own.

**Fix.** A claim goes up by a random step of at most 2^24, so peers ignore the copy with the lower one. No format changes.

**Test.** `TestTwoCopiesOfAFolderNeverClaimTheSameIncarnation`.
