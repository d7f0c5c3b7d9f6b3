# Instruments for state that is larger than memory

[A prototype](cold-prototype.md) found what makes a cold cluster collapse, with counters behind switches and a store of made-up rows. Work on the product needs
figures that a crowded machine does not move, sizes that take hours to reach by running bookings, and cases that fit on a few cores.

## Counting reads

| option | verdict |
|---|---|
| Count in the file system, and name the reader by its stack, as the prototype did for one read in sixteen | It is exact, but walks a stack in each read, and does not know the table. |
| The same, with a label on the goroutine | Go can read such a label back only through `linkname`. Not built. |
| Take the figures of Pebble's iterators after each get and each step of a scan | Chosen. They know the table, the place and the outcome, and have the bytes exactly. They lack the number of blocks, so a seek that reads a filter, an index and a block counts once. |
| Count in the file system, without a name | Chosen too, as the upper bound. Compactions open their files anew for reading in sequence, which tells their reads apart. |

A claim of one read for a wake-up needs both: the first count at 1, and the second close to the first.

The counters are the node's, and only the loop's reads are also kept for each replica. A split's child is opened with its parent's options, so a counter that
came with those would have counted for the wrong partition.

A row that memory answers touches no counter. `BenchmarkReadsOfFiles` has every block cached, which is the worst case. Three runs of each in turn, on crowded cores:

| | before | with counters |
|---|---|---|
| a get, ns | 1,963, 2,293, 1,833 | 2,024, 1,566, 2,217 |
| a scan of 100 rows, µs | 20.2, 21.3, 20.5 | 21.7, 23.0, 20.3 |

## Filling a store

| option | verdict |
|---|---|
| Make rows up, as the prototype did | It wrote 150,000 to 220,000 a second, but no node can start on them, and they do not follow the views. |
| Apply each booking's commands to the views, without Raft | Not built. It would need a second worker that speaks to the views, and five entries' work for each booking. |
| Fill a backup, and restore it | Not built. It needs the room twice, and a pass to verify it. |
| Copy the rows of real runs while the nodes are down | Chosen. |

A row belongs to a pattern if its key has the pattern's name, whatever its table. All names have one length, so a copy is made by overwriting bytes, and no value is
decoded but the pattern's run. Only the census and the cohorts, which count runs, are known by their form.

- **Copies of one pattern are neighbours**, since an id begins with its truck. With one manifest they would compress to nothing. So each has its own, and its own incarnation and digest.
- **One replica is filled, and its files are copied to the others.** A digest folds the writes in their order, and replicas have flushed up to different entries. Links would let one node's read warm another's.
- **There are up to 131,072 patterns**, so that the copies cover the slots and the trucks as real bookings do. With a few, all new ids would fall into the same few blocks.

| on four crowded cores | seconds | runs a second | size | bytes each | the tool's memory |
|---|---|---|---|---|---|
| 1 million sleepers, 1 partition, three times | 12 to 19 | 54,000 to 81,000 | 433 MB | 454 | |
| 8 million sleepers, 2 partitions | 121 | 66,000 | 3,387 MB | 443 | 1,192 MB |
| 20 million ended runs, 1 partition | 294 | 68,000 | 3,025 MB | 158 | 660 MB |

A sleeper took 35 µs of CPU in all, and an ended run 24. Partitions are filled side by side. So 50 million sleepers should take 22 GB, and a quarter of an hour on four
cores or a third of that with two cores for each of five partitions. That size has not been run. A lone node served 0.9 s after its start on the 8 million, and counted them all.

A fill differs from a cluster that has run everything:

- Its streams lack the copies' records, and it has no deleted rows.
- All its runs were created within seconds, so they share a few cohorts and timelines, and their timers and chores lie at the patterns' times.
- Its nodes have just started, and lack their filters of ids.
- The benchmark's idempotency keys count upward, so new ones all fall into one file, with or without a fill. Only the runs' ids show what a new name costs among millions.

## A share of the caches

`node_memory_mb` cannot stand for a fifth of a node: it stops at 512, and shrinks the clients' budgets too. `caches_shared_by` divides the two caches, and counts the
replica's unflushed changes that many times. A new budget for state, such as a catalog's, must take its size from `cacheBytes` to be divided too.

The prototype's `cold-stall.json` ended 43 s after the pause, and so could not show a recovery within 60 s. Its last phase has 80 s in place of 55.

## The counts before any work on speed

One run each, with three nodes on four cores of a machine whose load was over 300. Those cannot carry the files' rates, so **bookings, wake-ups and follower reads were
at a quarter**: 650 and 400 a second, or 4,100 steps. The sleepers and the caches were the files'. All three passed their audits. Their times say nothing, and are left out.

| file and phase | reads for a wake-up | its kB | reads for a new booking | its other reads | its vain fetches | reads a second on the worst loop | all reads a second | of files |
|---|---|---|---|---|---|---|---|---|
| `cold-fifth`, measured | 1.00 | 4.8 | 0.053 | 0.02 | 2.42 | 43 | 446 | 1,066 |
| `cold-stall`, before the pause | 1.00 | 4.9 | 0.054 | 0.02 | 2.42 | 41 | 433 | 975 |
| `cold-stall`, from the pause on | 1.01 | 5.4 | 0.152 | 0.04 | 1.98 | 83 | 522 | 1,477 |
| `cold-faults`, undisturbed | 0.99 | 4.8 | 0.045 | 0.02 | 2.39 | 36 | 431 | 983 |
| `cold-faults`, the split | 2.31 | 17.3 | 0.221 | 0.65 | 1.84 | 111 | 904 | 2,596 |
| `cold-faults`, the wipe | 6.13 | 47.3 | 0.259 | 0.89 | 1.74 | 120 | 827 | 3,027 |

At this rate the pause's backlog was worked off in under 20 s. The split began a collapse, to half and then under a third of the load, which lasted until the load ended.

- The read for a wake-up agrees with the prototype's count, which was made in another way.
- In `cold-fifth` every new id and key was still looked up in the files a minute after the start, so the filters of ids were not ready. Building them probably explains most of the gap between the last two columns.
- Each new id was looked up twice there, 652 times a second beside the loop and 646 on it. The loop seems to overtake that fetch, which is then in vain. Those look-ups were 29 of its 39 reads a second.
- Each job was fetched once, and never used.

`cold-history.json` ran on one node with 3 million ended runs, at 800 bookings a second, and passed its audit both times. With the file's share of the caches, a new booking
took 0.04 reads and 0.3 kB. With a share of a thirty-third, which stands for the file's 20 million, it took 0.46 reads and 183 kB, and files were read 4,294 times a second where
1,010 reads were counted by table. So the fill reaches the second cliff, and the lower bound is far too low there, since one seek reads many filters. Judge that case by its bytes too.
