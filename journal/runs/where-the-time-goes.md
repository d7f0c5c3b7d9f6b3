# Where the time goes

This is the booking at full size, on [six nodes of 8 cores](the-target.md). The faults are of run 4 there, at 02c58898, and the top rate is of run 1, at beeee264. Both passed their audits.
Each is one run, on hosts that took 13 to 16% of the nodes' machines, and up to 48% of one. Every machine's counters and every node's metrics were read each second.
The bookings are the samples of `tidewell bench --traces`. The load is the target's, but only five million bookings slept, since the machines' data disks had 8 GiB and 100 million take 30 GB on each.
[Later runs on quieter hosts](the-target.md) were much faster, and have no such table. [A burst](../design/time-of-a-burst.md) and [the cold load](../design/window-and-commits.md#where-the-time-goes) on one machine have their own.

## Beside the limit

| what | took | the limit | how that was counted |
|---|---|---|---|
| Time to reserve, at 80,000 steps a second, warm | p50 28 ms, p99 139 | 8.6 ms | The push and the swap each take a round trip to the leader, one to a follower, and a sync: 4 × 2 ms + 2 × 0.3. |
| The same, with 5,000 wake-ups from disk | p50 215 ms, p99 3,949 | 8.6 ms | A new booking needs no read. |
| The top rate | 162,000 steps a second | 320,000 for this code, and 3.4 million for any | 48 cores over the 150 µs that a step took, or over an estimated 14 µs for the bare work. Disks and links are not the limit: the payload of 250,000 is 10 MB/s for each node. |
| A zone's catch-up, after 33 s | 42 s | 7 s | A node missed 1.35 million steps. Applying one took 26 µs, and five cores were free. |
| Commits, from the start after a power cut | 9.6 to 94 s | 2 s | A node replays 15 s of log on average, which is 610,000 steps of 26 µs, on eight cores. |
| The backlog of 26 s | 146 s | 16 s | 2.1 million steps. At the 220 µs that a cold step took, 48 cores do 218,000 a second, of which the load takes 81,000. |

## When they had finished

These are seconds from each phase's start. With six machines, 90% is the last. So the 18 partitions have columns too.

| phase | machines: half, last | partitions: half, 90%, last | why the last were last |
|---|---|---|---|
| Fill: cloning 1.4 GB | 8.5, 13.9 | | Slower machines. The work was equal, and the last two lost the most to their hosts. |
| Steady peak, which has no end: the p99 to reserve, in s | | 1.5, 5.1, 5.1 | A fault that we had not planned. One disk stalled for 12 s, and its node's leads all went to one peer. |
| The zone's loss: new leaders, for the three that it led | | 0.6, 0.8, 0.8 | Waiting for others, until the silence was long enough. |
| Its catch-up, on its two machines | 23, 42 | 23, 41, 42 | A slower machine, which lost 12% against 5%. |
| Restart: log replayed, and first reservation | 7, 94 | 14, 62, 94 | Waiting for others. One follower had lost 42% to its host, and had 12,700 entries unapplied. Nine groups waited until it had applied them. |
| Draining the backlog: the last booking that took over 1 s | 122, 146 | 113, 134, 146 | They began last, and one node then led all nine. The very last has the most work, 29% above the mean. |
| Draining the overload of run 1, from its end | | 42, 88, 92 | Slower machines. The last four all have replicas on the two that lost 22 and 43%. |

## Single requests

These are mean milliseconds, of the bookings between p45 and p55, and of the slowest 1%. *Send* is the wait in the generator. *Push* lasts until the job is committed and acknowledged,
*take* until a worker has the run, and *reserve* until its swap is acknowledged.

| phase | | send | push | take | reserve | all | where the slowest were |
|---|---|---|---|---|---|---|---|
| 80,000, warm | typical | 0.5 | 13 | 0.7 | 14 | 28 | |
| | slowest | 0.4 | 73 | 44 | 67 | 184 | 87% in three partitions |
| Steady peak, cold | typical | 0.3 | 100 | 6 | 100 | 206 | |
| | slowest | 0.9 | 1,951 | 1,556 | 1,104 | 4,611 | 83% in three partitions |
| A zone is out | typical | 0.3 | 60 | 3 | 60 | 123 | |
| | slowest | 0.3 | 421 | 1,758 | 403 | 2,581 | 76% in the busiest partition |
| It catches up, and after | typical | 0.7 | 74 | 4 | 73 | 151 | |
| | slowest | 732 | 3,307 | 10,616 | 3,343 | 17,997 | in two partitions |
| The power cut and its backlog | typical | 35,063 | 3,099 | 10,542 | 863 | 49,567 | |
| | slowest | 112,707 | 8,517 | 7,077 | 3,026 | 131,326 | in the partition that resumed last |
| 250,000 offered | typical | 4 | 193 | 3,859 | 97 | 4,153 | |
| | slowest | 29,374 | 2,299 | 42,743 | 278 | 74,693 | in one partition |

## What the nodes' machines did

These are percent of their cores, up to the 90%. *Sending* is the tunnel's process and the kernel's soft interrupts. A node's own sending counts as computing, and is 11% of its profile.
*Disk* is idle time with a read or a write outstanding. The last column has the leaders' own [causes of slow entries](../../docs/monitoring.md#slow-entries).

| phase | computing | sending | disk | stolen | idle | threads waiting for a core | what was waited for |
|---|---|---|---|---|---|---|---|
| Fill | 71 | 0 | 3 | 7 | 19 | 6 | |
| 80,000, warm | 33 | 8 | 6 | 13 | 40 | 7 | more load |
| Steady peak, cold | 42 | 7 | 10 | 16 | 24 | 21 | syncs 30%, the collector 23%, a core 23%, the network 12% |
| A zone is out, four nodes | 43 | 7 | 7 | 15 | 26 | 14 | syncs 37%, a core 32%, the collector 10%, the network 9% |
| It catches up | 45 | 7 | 9 | 15 | 22 | 23 | a core 32%, syncs 28%, the collector 14%, a follower's loop 10% |
| Restart | 40 | 5 | 6 | 16 | 33 | 19 | the slowest follower |
| Draining the backlog | 45 | 5 | 6 | 14 | 29 | 18 | the collector 25%, syncs 24%, the network 15%, applying 14% |
| The top rate | 54 | 8 | 5 | 13 | 20 | 22 | mostly applying, and a core |

The workers' machines were idle for 61 to 72% of the time under the cold load, and for 46% at the top rate.

| the nodes' profile, % | applying | flushes, compactions | Raft, answers | sending | reads | collector | rows | other |
|---|---|---|---|---|---|---|---|---|
| Steady peak, cold | 36 | 13 | 14 | 11 | 10 | 5 | 2 | 9 |
| The top rate | 49 | 16 | 9 | 11 | 1 | 4 | 4 | 8 |

## What stands in the way

Cores are idle on some machines while threads wait on others. So this is a matter of the tail and of coordination first, and of the cost of a step second.

1. Leads do not follow spare cores. They [pile up](../bugs/a-stalled-nodes-leads-pile-up.md), and a slow machine keeps its share.
2. Nothing bounds how far a follower's state may trail its log, and [a restart waits for that](../bugs/a-power-cut-waits-for-the-slowest-follower.md).
3. Applying is half of the CPU at the top rate.
4. The top rate itself is a lower bound, since the gateway's tunnel held charges back.
