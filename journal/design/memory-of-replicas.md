# The memory of many replicas

## The problem

A node of 512 MiB with 512 partitions took 540 MiB while idle, and 808 under 20,000 puts of 10 kB. The budgets are shares of the memory, and none had what a replica takes by being there.

| what | KiB for each replica |
|---|---|
| Pebble's writer of a log that is never used, its commit queue, and its manifest's buffer | 200 |
| Pebble's memtables | 110 to 190 |
| the views' scratch, marks of misses, decoders and tables | 200 |
| stacks, with those of threads | 100 |
| a scrub's window, since all began at once | 130 |
| changes that wait for a flush, and the last flushed batch | up to 512 |

## What was tried

Each row is one run of that load on four shared cores, with the changes of the rows above it unless it says otherwise. The peak includes 38 MiB of the program's own file.

| change | partitions | peak, MiB | seconds |
|---|---|---|---|
| none | 512 | 808 | 19 |
| eight scrubs at once, buffers by a replica's share, 80 KiB of changes each, and readers that give way | 512 | 545 | 28 |
| 32 KiB of changes each, and fewer marks | 512 | 523 | 57 |
| 80 KiB again, and stores counted before they open | 512 | 513 | 26 |
| less garbage from scrubs and scratch | 512 | 527 | 32 |
| flushes that wait longer for a turn, which was taken back | 512 | 545 | 45 |
| **a replica for each 2 MiB** | 256 | 463 | 17 |

- **Smaller flushes saved little.** Pebble's records of the many small files took about what the changes had.
- **Huge pages were not the cause.** Without them, the run with longer waits peaked at 551.
- **512 replicas leave the collector no room.** They take about 400 MiB, so it runs without pause, and each cycle lets 40 MiB of garbage pass the limit.
  Pebble makes its log's writer even without a log, and has no option against that.

So the node refuses what would leave under half of its budgets. To squeeze 512 in would have fitted one load, with no room for any other.

## Giving way

A budget for the blocks that iterators pin would need their sizes, which Pebble does not tell. It would also be filled by idle replicas, and make the busy ones open an iterator for each read.
Instead the collector counts the cycles that leave under 96 MiB after the cache of rows has given all it can, and each replica then lets go once. A node with room never does, so it keeps its rows fetched ahead.

That was not enough for large values: 256 partitions still peaked at 593 MiB, since the views kept their last reply's rows. See [KO15](../bugs/KO15-large-values-that-were-read.md).

## What is left

With 200,000 puts on 256 partitions, the peak was 578 MiB and the node had 388 threads. With 110,000 it was 458. We guessed at flushes that all begin after their second of waiting, and bounded those.
Pauses of the node showed 453 MiB with and without that, so it was not kept. Compactions that overdraw their turns are the next guess.

`BenchmarkApply`, `BenchmarkFetch` and the gateway's `BenchmarkRoundTrip` allocate as often as before. No cold run was repeated at full size.
