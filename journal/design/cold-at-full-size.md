# Why `cold.json` collapsed at full size

Its first run at full size fell behind before any fault, and ended at 18,000 steps a second of 81,000. All earlier runs had been scaled down so far that no compaction was large.

We repeated it with a third of the load and of the memory: one node of 512 MiB, two partitions, 1.6 million sleepers, and 26,700 steps a second offered. The machine was crowded, and each row is one run that was stopped before its audit.
So these are observations, and not figures. Each row has the changes above it too.

| change | steps a second from second 15 to 35 | what the loops waited for |
|---|---|---|
| none | about 6,000 | Claims read run after run from the disk, for 3.6 s in every 4 of two loops. |
| A loop that comes to a row before its fetch reads the next 64 side by side. | about 5,000 | The same. The runs had been fetched, and dropped again before their turn came. |
| A take names its first items once more. | about 5,000 | The runs of old jobs, which exist already if a signal has come. |
| A claim names those too. The runtime's memory limit was lifted, since the full size does not reach it. | about 6,000 | Single reads took under 0.1 s in 4. Compactions, fetches and the collector remained. |
| Three times the room for changes that wait for a flush. | about 26,700 | It kept up for 38 s, at a p99 of 0.1 to 0.4 s, and on a core less. It had begun to slip in the last two. |

So our first guess, the reads on the loop, was only what kept a collapse going. What began it was compactions. A node of 1.5 GiB had 36 MiB for the changes of five replicas,
so a flush held a few megabytes. Sixteen of those are merged into a level of up to 256 MiB, and runs' keys are random, so all of that is rewritten. Level 0 reached its greatest depth, and apply stopped.

The new room is a share of the first GiB beyond 512 MiB. A node of that size was already at 450.
At first the share went on growing, to 352 MiB in all for a default node. That broke the bound of `TestWritesThatAreSpreadOverManyPartitionsKeepToOneBudget`, with 1,028 MiB, and it now has 168.

**It was not enough.** With all of these, the full size [failed its audit](../runs/bookings-at-format-9.md), with a million bookings unfinished. We have no seconds or profile of that run.
`zone-loss.json` did keep its rate afterward, where it had collapsed. That one run had the larger share of 352 MiB, as did the run with 100 partitions.

Not tried: a smaller first level, two compactions at once in a store, and runs' values in blob files again.
