# Where the time goes

This is the booking at full size, on [six nodes of 8 cores](the-target.md#the-second-repeat), at f0b0cc81. The faults are of run 13 there, the top rate of run 12, and the five minutes of run 15. All passed their audits.
Each is one run, and **none is quiet: the hosts took 7 to 13% of the nodes' machines**, and for a while over 40% of one. Every machine's counters and every node's metrics were read each second.
The bookings are the samples of `tidewell bench --traces`. The load is the target's, but only five million bookings slept, since the machines' data disks had 8 GiB and 100 million take 30 GB on each.
[A burst](../design/time-of-a-burst.md) and [the cold load](../design/window-and-commits.md#where-the-time-goes) on one machine have their own tables.

## Beside the limit

*Before* is this table's first version, of runs 1 and 4, whose hosts took 13 to 16%. Runs 9 and 10 had quieter hosts than either, and beat today's figures in every row but the top rate.

| what | took | before | the limit | how that was counted |
|---|---|---|---|---|
| Time to reserve, at 80,000 steps a second, warm | p50 28 ms, p99 163 | 28, 139 | 8.6 ms | The push and the swap each take a round trip to the leader, one to a follower, and a sync: 4 × 2 ms + 2 × 0.3. |
| The same, with 5,000 wake-ups from disk | p50 47 ms, p99 213 | 215, 3,949 | 8.6 ms | A new booking needs no read. |
| The top rate | 236,000 steps a second | 162,000 | 387,000 for this code, and 3.4 million for any | 48 cores over the 124 µs that a step took, or over an estimated 14 µs for the bare work. Disks and links are not the limit: each node wrote 100 MB/s, and sent 55. |
| A zone's catch-up, after 37 s | 34 s | 42, after 33 | 9 s | A node missed 1.5 million steps. Applying one took a replica 31 µs, and five cores were free. |
| Commits, from the start after a power cut | 8.7 to 11.8 s | 9.6 to 94 | 2.4 s | We assume 15 s of log to replay, which is 610,000 steps of 31 µs, on eight cores. |
| The backlog of 34 s | 116 s | 146, of 26 | 20 s | 2.8 million steps. At the 219 µs that a cold step took, 48 cores do 219,000 a second, of which the load takes 81,000. |

## When they had finished

These are seconds from each phase's start. With six machines, 90% is the last. So the 18 partitions have columns too.

| phase | machines: half, last | partitions: half, 90%, last | why the last were last |
|---|---|---|---|
| Fill: cloning 1.4 GB | 10.6, 17.4 | | Slower machines. The work was equal, and the last two lost 35 and 38% to their hosts. |
| The zone's loss: new leaders, for the three that it led | | 0.6, 0.6, 0.6 | Waiting for others, until the silence was long enough. |
| Its catch-up, until 200 entries at most were unapplied, on its two machines | 15, 34 | 15, 32, 34 | A slower machine, which lost 25% against 0.3%. |
| Restart: all of a machine's disks proven, and first reservation | 9.8, 11.5 | 9.7, 11.1, 11.8 | There is hardly a tail. Logs were applied after 5 to 11 s, and all groups had their leaders within 1.9 s of each other. |
| Draining the backlog: the last booking that took over 1 s | | 73, 111, 116 | Slower machines. The last six partitions are all on the three nodes that lost 19 to 38%, where the others lost 6 to 10%. |
| Draining the overload, from its end | | 13, 42, 47 | One node led the last three, and its loop was the first to fill. Its host took under 7%, but its cores were the slowest in a probe. The very last has 13% more work than the mean. |

## Single requests

These are mean milliseconds, of the bookings between p45 and p55, and of the slowest 1%. *Send* is the wait in the generator. *Push* lasts until the job is committed and acknowledged,
*take* until a worker has the run, and *reserve* until its swap is acknowledged. A worker may hear before the generator does, which makes a take negative.

| phase | | send | push | take | reserve | all | where the slowest were |
|---|---|---|---|---|---|---|---|
| 80,000, warm | typical | 0.4 | 13 | 0.9 | 14 | 28 | |
| | slowest | 0.4 | 11 | 102 | 186 | 300 | 51% on one worker, and 72% in one second |
| 150,000 for five minutes | typical | 0.4 | 16 | 1.4 | 18 | 36 | |
| | slowest | 322 | 1,102 | 292 | 143 | 1,860 | 89% in three partitions |
| Steady peak, cold | typical | 0.5 | 21 | 1.6 | 23 | 47 | |
| | slowest | 0.5 | 142 | 8 | 133 | 284 | 48% in three partitions |
| A zone is out | typical | 0.6 | 20 | -0.5 | 19 | 39 | |
| | slowest | 0.3 | 145 | 97 | 121 | 363 | 70% in three partitions of the more stolen nodes |
| It catches up, and after | typical | 0.9 | 19 | -0.4 | 18 | 38 | |
| | slowest | 36 | 2,524 | 3,783 | 2,967 | 9,309 | 97% in three partitions, most while a leader lost 39%, just before the power cut |
| The power cut and its backlog | typical | 34,817 | 5,675 | 411 | 250 | 41,153 | |
| | slowest | 77,953 | 2,769 | 331 | 242 | 81,295 | in one partition |
| 250,000 offered | typical | 2 | 193 | 353 | 94 | 641 | |
| | slowest | 13,486 | 1,933 | 335 | 201 | 15,955 | in one partition |

A backlog now waits in the client. Before, the slowest at 250,000 waited 43 s between their push and a worker.

## What the nodes' machines did

These are percent of their cores. *Sending* is the tunnel's process and the kernel's interrupts. A node's own sending counts as computing, and is 10% of its profile.
*Disk* is idle time with a read or a write outstanding. The last column has the leaders' own [causes of slow entries](../../docs/monitoring.md#slow-entries).

| phase | computing | sending | disk | stolen | idle | time in which a thread waited for a core | what was waited for |
|---|---|---|---|---|---|---|---|
| Fill | 58 | 0 | 2 | 13 | 26 | 14 | |
| 80,000, warm | 36 | 9 | 2 | 10 | 44 | 21 | the network 71%, followers' syncs 12% |
| 150,000 for five minutes | 44 | 8 | 2 | 13 | 33 | 28 | the network 49%, applying 17%, followers' syncs 17%, a core 11% |
| Steady peak, cold | 44 | 8 | 9 | 13 | 25 | 34 | syncs 55%, a core 16%, the network 14% |
| A zone is out, four nodes | 46 | 8 | 9 | 6 | 31 | 30 | syncs 57%, a core 13%, the network 13% |
| It catches up, for 26 s | 49 | 8 | 9 | 6 | 27 | 34 | followers' syncs 47%, a core 16%, the network 12% |
| Restart, for 10 s | 38 | 5 | 9 | 17 | 31 | 28 | logs to be applied, and disks to be proven |
| Draining the backlog, until the load's end | 54 | 7 | 8 | 17 | 14 | 44 | followers' syncs 34%, a core 18%, applying 14%, the collector 11% |
| The top rate | 66 | 8 | 1 | 6 | 19 | 43 | applying 53%, a core 21%, a follower's loop 11% |

The workers' machines were idle for 40 to 62% of the time under the cold load, and for 39% at the top rate. Their hosts took 12 to 29%.

| the nodes' profile, % | applying | flushes, compactions | Raft, answers | sending | reads | collector | rows | other |
|---|---|---|---|---|---|---|---|---|
| Steady peak, cold | 41 | 12 | 16 | 10 | 7 | 4 | 5 | 5 |
| Draining the backlog | 47 | 13 | 9 | 6 | 10 | 7 | 4 | 3 |
| 200,000 offered | 48 | 8 | 18 | 10 | 0 | 6 | 6 | 4 |

Stacks were sorted by their functions' names, which may draw the lines a little otherwise than the first version did.

## What stands in the way

1. **A slow machine keeps its share, and sets the tail.** In run 13 a zone's loss had a p99 of 67 ms on the nodes that lost 1%, and of 267 on those that lost 10%. Leads do not follow spare cores.
2. **A cold step costs 219 µs, and the nodes' processes got 23 of the 48 cores** while they drained. That gave 104,000 steps a second, of which the load took 81,000. Question 3 needs about 140,000.
3. **Applying is half of the CPU**, and of the slow entries at the top rate. One node's loops fill at 200,000, while a quarter of all cores are idle.
4. **A restart takes 8.6 s until its first leader**, even on the machine that lost nothing. We did not divide that between applying and the proof.
