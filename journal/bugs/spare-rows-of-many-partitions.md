# One large pop cost each partition megabytes for good

A table of sequences kept the memory of its largest item for later rows, whatever its share of the node's memory was. It was never released.
A second reading gave one machine the share that it has among 256 replicas, which is 192 kB for objects and 24 kB for each such table.
After a pop of 1,000 jobs of 500 bytes, their acks and 1,000 bookings, the idle machine kept 2,654 kB. That would be 660 MB for the node.

A table now writes its rows back and starts afresh once that room is four times its limit. The same machine keeps 1,150 kB.
To bound only the spare rows' bytes would have left the array of rows, which is as long as the largest item needed.

## What is left

The rest is bounded, but does not follow the share: a `Tx` and its tables, spare objects and edits, the marks of misses, and the pools.
A session's cached reply also keeps its block of 4 kB, and counts only for its own length. That was not measured.

A `Freeze` with 4,000 held runs, which is more than may stay active, took 1.6 to 2.4 ms on a crowded machine.
