# KO25: fetched rows were lost before their use

Found by [profiles of a cluster that was behind](../design/behind.md), and by [an independent test of the window](window-under-test.md). Loops read hundreds of rows one by one, so partitions stalled and leaders fell.

**Cause.** Fetched rows had two generations of 2 MiB, which a backlog's claims turned over before an entry's turn came. A row of over 8 KiB was left in the cache of blocks, where others pushed it out.

**Fix.** A row remembers the last entry that has wanted it, and outlasts its generation until that is applied. Large rows are kept too. Each has a budget of bytes, which grows with the node's memory, as the generations now do.

**Tests.** `TestRowsThatWereReadAheadOutlastABacklogsClaims` and `TestLargeFetchedRowsOutlastTheBlockCache` had been expected to fail. `TestAnEntrysRowsStayUntilItIsAppliedWithinABudget` and `TestLargeFetchedRowsKeepToABudget` are new.
The stall after a split, and the backlog of large sleepers, were not run again on real processes.

**Cost.** A replica may hold up to 10 MiB of fetched rows, or one and three quarters of its share of the cache of rows if that is more. It does so only with large rows, and while they wait to be read.
