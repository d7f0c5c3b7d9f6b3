# L25: replicas' write buffers had no bound for the node

Found by the review of the whole system at `83aab9c`, as a part of [lead 25](lead25-queues-of-many-partitions.md).

## How it showed

One node with 128 partitions grew by 8,299 MiB in 14 s under `flood -kind spread-puts`, and by 4,454 MiB under `spread-records`.

## Cause

Each replica bounded its changes, its flush and its cached log by itself, and all could apply and flush at once. Heap profiles showed more that each one kept for nothing:
Pebble held the batch of the last flush, the views the last command and with it the whole entry, and the leader and the store buffers as large as the largest so far.

## Fix

- The node counts what is on its way to the disk. Past 64 MiB, leaders take turns at making entries of over 64 KiB, and followers at applying them. Smaller entries go on, and every other turn is for a namespace with little queued.
- Changes and cached logs each share one budget. A replica flushes early, and past a second bound stops applying until its own flush has ended.
- One namespace may have 80 MiB of heavy commands in all queues. Long ones beyond that are refused before they are decoded.
- What was kept for nothing is let go.

[limits.md](../../docs/limits.md) has the bounds. Raft is unchanged: only proposing and applying are delayed, and never logging, voting, or applying at a leader for another replica's turn.
One replica counts for at most an eighth, so seven that are busy or stuck make nobody wait. If no flush ends for 2 s, ten entries a second are admitted anyway. Without that condition, those were more than three crowded nodes could flush.

## Test

`TestWritesThatAreSpreadOverManyPartitionsKeepToOneBudget`, `TestFollowersThatMayNotApplyStillCommitAndElect`, `TestSmallCommandsGoOnWhileALargeOneWaitsForAdmission`, `TestAFloodAndAModestNamespaceAreAdmittedInTurns` and `TestLargeEntriesGoOnSlowlyWhileFlushesStall`.

The floods ran for 14 to 20 s against 128 partitions, with all nodes and 1,000 bad clients on three cores. Growth is the peak of resident memory, less what the node had once the flood's data was stored (400 to 630 MiB).

| flood | nodes | growth, MiB | the well-behaved client |
|---|---|---|---|
| `spread-puts` | 1 | 709 | all answered, within 1.8 s |
| `spread-records` | 1 | 501 and 595 | all answered, within 1.2 s |
| `spread-puts` | 3 | up to 431 | all answered, within 2.6 s |
| `spread-records` | 3 | up to 485 | all answered, within 2.5 s, and values of 1 MiB within 8.3 s |

Under each of the other 22 kinds, for 10 s, one such node grew by at most 557 MiB, and answered everything within 2.7 s.
One run of `spread-puts` for two minutes grew it by 1,072 MiB, to a peak of 1,488 MiB, which is a little over the aim of 1 GiB. About 650 MiB were in use near its end, and everything was answered within 1.6 s.
That is a cost and no broken promise: the documents bound what is in use, and the rest is garbage and stored rows.

A later run of `spread-puts` lasted 13 minutes, on one node with 534 MiB at the start, and on crowded cores. The well-behaved client had all of its 5,757 requests answered, within 4.2 s.

| after | peak of resident memory, MiB | growth | in use, by a heap profile, without the ballast |
|---|---|---|---|
| 2 min | 1,278 | 744 | 767 |
| 10 min | 1,377 | 843 | |
| 12 min | 1,841 | 1,307 | 802 |
| 13 min | 1,855 | 1,321 | |

So what is in use stayed about level, but **the aim of 1 GiB is missed** from the eleventh minute on. What grew in the profile is Pebble's own buffers, from 86 to 180 MiB, and those of connections.
The step may be the first compactions, which was not checked. The run was too short to show that resident memory stays level after it. The data folder had reached 25 GiB, and was still growing.
A build with cgo, which `make build` does not make, had a step at the same time. It grew by 1,445 MiB in 15 minutes, and its memory outside Go's heap was still rising.

## Cost

A flush of over 256 KiB syncs Pebble's manifest once more. A node with many busy partitions flushes more often, and takes large writes no faster than it can flush them.
`keelson bench kv` ran twice on each build, for 5 s on three crowded cores, so only a large loss would have shown:

| puts a second | before | after |
|---|---|---|
| 128 bytes, three nodes, 16 partitions | 29,433 and 21,643 | 40,363 and 32,724 |
| 100 kB, one node, one partition | 2,026 and 2,200 | 2,073 and 3,165 |
| 100 kB, one node, 16 partitions | 2,040 and 1,827, in over 3 GB | 1,389 and 2,707, in 0.75 GB |

## Relatives

A flood from many namespaces has only the queues' older bounds, and was not run. Nor was one of small commands that each write much, such as forks, over many partitions: only the bounds on changes hold for that.

Two more came from reading the fix. Neither was seen on real processes.

- **Lead 68.** Any flush put off the entry that is admitted without room. Light writes flush all the time, so nodes that waited for each other would have gone on waiting. A turn now comes 4 s after the last, whatever flushes end.
  `TestTheFlushesOfLightWritesDoNotPutOffATurnForEver` had no turn without that.
- **Lead 69.** The queue of a hung replica counted against its namespace's 80 MiB, so three full ones shut that namespace's large commands out of the node's other partitions. It is now left out once the loop has not turned for 2 s,
  and still counts against the 256 MiB of all queues. The test is `TestAHungReplicasQueueDoesNotShutItsNamespaceOutOfOthers`.

## The rest of it

Each store could still run a compaction, which fits the step in the eleventh minute. Each also had bounds of its own on several caches.

| what | bound before | now |
|---|---|---|
| compactions | one for each store | `store.Turns`: eight for 4 GiB, the deepest store first. One that holds a turn does not rest while another waits. |
| flushes | one for each store | As many turns. A flush waits a second at most, so one that hangs stops no other. |
| the store's spare rows | 8 MiB for each | a sixteenth of the replica's share of the row cache |
| fetched rows that have been read | 4 MiB | a quarter of that share |
| a table's filter | 64 MiB | a third of it, which is more than before on a large node |
| the sequences' room | four times each table's limit | also about one overlay for all tables together |
| the files of a flush | one or two for each table | about five, while the flush and the store are small |

The first bound on fetched rows covered those that had not been read yet, and timers then read theirs on the loop. Small stores at first had no blob files, which tests of damage need.

The tests are in `store/turns_test.go`. **The flood of half an hour was not repeated**, for want of disk. A short one ran once on each build, against one node of 1 GiB with 256 partitions on three crowded cores.
It ended before compactions begin, so it says nothing about the step.

| | seconds | written, MB | peak memory, MB | open files | files |
|---|---|---|---|---|---|
| before | 33 | 2,524 | 914 | 5,052 | 11,254 |
| after, beside other tests | 45 | 2,159 | 911 | 3,561 | 5,920 |
