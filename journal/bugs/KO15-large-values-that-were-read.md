# KO15: large values that were read stayed in memory

Found by [an independent test](readers-keep-large-values.md) before the last release.

**How it showed.** Reading 600 values of 1 MB from 96 partitions, after a restart, took a node of 512 MiB to 982.

**Cause.** An open iterator keeps its last blocks. With that mended, 256 partitions still took 593 MiB: each partition's views kept the rows of their last reply until the next.

**Fix.** An iterator that has read over 32 KiB is closed, and the views let go after such a reply. When garbage is short of room, all replicas close their iterators and drop fetched rows, which also covers small values in large blocks. The peak is then 461 MiB on 256 partitions.

**Tests.** `TestLargeValuesThatWereReadLeaveTheMemory`, `TestIdlePartitionsKeepNothingOfTheirLastLargeRead`, `TestAStoreThatGivesWayKeepsOnlyTheRowsThatEntriesAwait` and `TestOtherCachesGiveWayOnlyAfterTheGiver`.
