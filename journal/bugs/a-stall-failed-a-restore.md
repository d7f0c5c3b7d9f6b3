# A stall of a second failed a restore

`TestAfterARestoreAChildHasItsKeysThoughItsParentTakesAStepMore` failed once on a crowded machine: the reading of the nodes' clocks had taken 1,135 ms, and the operator was told to try again.

**Cause.** One slow reading cannot show whether a clock is fast, and only one was taken. A vouch and a recovery did the same.

**Fix.** They take up to five. A request that is over a second on its way to the node is still refused.

**Test.** `TestARestoreReadsTheClocksAgainAfterAStall`.
