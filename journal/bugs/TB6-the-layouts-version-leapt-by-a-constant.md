# TB5, TB6: the layout's version leapt by a constant

An independent test of vouches found both. After a vouch for disks from before an earlier vouch, a partition kept a retention that
had been given up, and deleted new records by it (TB6). Running clients kept a lost split, and hung (TB5).

**Cause.** Two vouches from one copy reached the same version. Partitions and clients ignore one that is no higher than theirs.

**Fix.** Vouches, recoveries and restores [leap by the clock](../design/version-leaps.md). Vouches do so only from format 14 on.

**Tests.** `TestAVouchPassesTheVersionsOfTheVouchesThatItGivesUp`, `TestALeapPassesEveryHistoryThatHasNoMoreRecoveries`.
