# TMM6: large gets from many partitions at once passed a node's memory

Found by an independent test of the fixes of memory.

**How it showed.** One client's 700 gets of 700 kB took a node of 512 MiB to 547 with 64 partitions, 591 with 128, and 669 with 256.

**Cause.** From reading, we blamed only the replies. Heap profiles at the peak showed two causes, one behind the other.

1. Fetched rows took 295 MB. Each store had at least 2 MiB for large ones, and one row more, however many stores there were. The shortage then dropped
   them before they were read, so 2,100 gets copied 19 GB.
2. With that mended, encoded replies took 177 MB. Each partition bounded its own, and no gateway had counted them yet.

**Fix.** A store's room for large rows is at most its share of the cache of rows, and a row that is larger than that room is not kept.
A reply of over 32 KiB to a read needs room in one budget of the node's, from before it is encoded until the gateway has it. It is handed over at once,
so no room is held across a read of the disk. Without room, the read is refused as `overloaded`, and clients ask again. Nothing waits.

| 256 partitions on 512 MiB, on a crowded machine | peak in MiB | 700 gets, in s |
|---|---|---|
| before, while profiles were taken | 637 | 15 to 26 |
| a first form of the bound on rows alone, likewise | 569 | 4.9 to 5.0 |
| both, likewise | 477 | 2.5 to 3.4 |
| both, without profiles | 467 | 4.3 to 5.0 |
| both, with the Go SDK of `f3fb8e5f` | 480 | 7.1 to 11.2 |

**Cost.** Where a replica's share is under 2 MiB, the loop reads more large rows a second time, from the cache of blocks or the kernel's. That begins at 25 replicas
on 512 MiB, and 193 on 4 GiB. A node of 4 GiB with 16 partitions was timed in turns, three runs of three rounds each. These are the medians and ranges in seconds.

| gets | before | after |
|---|---|---|
| 700 of 700 kB at once | 1.75 (1.28 to 2.36) | 1.45 (1.01 to 1.88) |
| the same, four at a time | 1.23 (1.09 to 1.27) | 1.18 (1.12 to 1.42) |
| 5,000 of 40 kB, 200 at a time | 0.50 (0.44 to 0.69) | 0.45 (0.36 to 0.50) |

**What is left.** Replies to commands, such as claims, are outside this budget. The finder's backlog of 1,000 runs with inputs of 170 kB, which took 557 MiB, was not run again.

**Tests.** `TestManyStoresLargeFetchedRowsKeepToOneBudget`, `TestALargeReplyNeedsRoomUntilItsCallerHasIt` and `TestLargeRepliesShareTheNodesRoom`.
