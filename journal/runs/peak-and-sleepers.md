# The peak and the sleepers, at full size

These are the last runs of format 13. [The first runs](peak-and-sleepers-first-runs.md) have those made while it was being built.
Each comparison had a fresh machine of 32 EPYC cores, which nodes, workers and the harness shared. Every run is here. All passed their audits, but for one that was stopped before it. One that lost over 3% to the host is marked.

"Old" is `c0b31c01` with the new harness: `tools/baseline /tmp/old c0b31c01`. Times to reserve and gaps are in ms. CPU is in µs a step, for the nodes + the workers.

## The targets

A linked figure is of an earlier commit of format 13, and was not taken again.

| target | measured | verdict |
|---|---|---|
| A burst does 1.35 times the old steps | 1.41 and 1.49 | met, in two quiet pairs |
| Its backlog is gone in half the time | 0.59 and 0.46 | missed |
| The capacity of six cores is 1.35 times the old | [between 1.45 and 1.89](peak-and-sleepers-first-runs.md#the-capacity-of-three-nodes-on-six-cores) | met, in one run |
| An episode at three times that does 85% of it | [83.4%](peak-and-sleepers-first-runs.md#the-capacity-of-three-nodes-on-six-cores) | missed, in one run |
| `sprint.json`: 0.85 times the p99, and no gap over 80 ms | 0.55, or 0.71 in the quietest pair, and 56 ms | met |
| `failover.json`: no gap over 550 ms, and 0.7 times the p99 | 458 ms, and 0.52 to 0.63 | met in the last run, but not shown in turn; two earlier runs missed |
| The audits of `storm.json`, `brownout.json` and `hot.json` | pass | met |
| `wave.json`, `zones.json`, `peak.json` and `day.json` | | **not run** at full size |
| `cold-62k.json` on three nodes: its audit, its memory, and the rebuilt node catches up | passes, 1,382 of 1,536 MB, 111 s | met in one run, but it caught up only after the load; the other run did not end |
| Its p99 is under 100 ms undisturbed, and under 300 through the split | 75, and 78 | met, in one run |
| It is under 300 through the rebuild, and never does under 90% for 10 s | 44,040, and 26% | **missed** |
| `cold.json` at 4,096 MB holds its rate, never does under 60%, and drains | [97% at the worst](../design/window-and-commits.md#where-the-time-goes) | met in one run on 15 nodes; **not run on three** |
| One read for a wake-up, under 0.1 for a new booking, and under 30 a second on a loop, or 100 in a backlog | 0.36 for each replica and 0.99 in a backlog, 0.00, 7 and 56 | met, in one run |
| `cold-stall.json` is under 100 ms within 60 s | [19 s](peak-and-sleepers-first-runs.md#a-stall) | met, in one run |
| 20 million ended runs: the p99 and the CPU are within 1.3 times | [1.21 and 1.28; 1.33 and 1.24](fifty-million.md) | met; not shown for the CPU |
| 50 million sleepers in about 26 GB, 8 GiB, 10 s and 500 ms | [29.5 GB, 3,195 MB, 0.8 s and 10 ms](fifty-million.md) | met, but for 13% more disk |

## A steady peak

`bin/tidewell bench workloads/sprint.json`, in turn. All did 79,800 steps a second, and no turn ran out in the new build.
From here on, 32 or 48 GiB of each fresh machine's memory were written to before its first run, since the first touch of a page seemed to count as stolen time.

| | p50 | p99 | gap | CPU | a node's memory, MB | stolen |
|---|---|---|---|---|---|---|
| old | 23.4 | 161.8 | 265 | 123 + 109 | 438 | 1.8% |
| `da0166ae` | 13.4 | 26.8 | 56 | 121 + 96 | 671 | 0.5% |
| old | 15.1 | 35.3 | 26 | 117 + 107 | 432 | 0.4% |
| `da0166ae` | 13.6 | 25.0 | 35 | 119 + 95 | 674 | 0.2% |
| old | 17.5 | 48.6 | 222 | 121 + 109 | 430 | 2.8% |
| `da0166ae` | 14.9 | 29.2 | 33 | 123 + 98 | 678 | 1.7% |

The medians' ratio is 0.55, which flatters: the old side lost more to the host in each pair, and had the machine's first run. The quietest pair gives 0.71.
No run was healthy, since `charge` had a p99 of 27 to 31 ms where 25 are allowed.

DBOS Go 1.9.0, on PostgreSQL 15 with two standbys, ran after each pair, for 10 s after 5 s of warm-up. Its stolen time is that of the whole command.

| after pair | steps/s offered | done | p50 | p99 | CPU | stolen |
|---|---|---|---|---|---|---|
| 1 | 6,000 | 4,953 | 30.2 | 2,137 | 2,071 + 1,079 | **14.0%** |
| 2 | 6,000 | 6,035 | 27.0 | 62.5 | 1,894 + 970 | 1.5% |
| 3 | 6,000 | 6,043 | 24.8 | 54.3 | 1,893 + 1,019 | 1.0% |
| 3 | 16,000 | 10,644 | 2,483 | 4,448 | 1,384 + 597 | 1.0% |

## A burst

`bin/tidewell bench workloads/overload.json --nodes 6 --partitions 12 --drain 5m`, in turn.

| | steps/s in the burst | backlog gone, s | steps/s over the episode | CPU | p99 | gap | turns run out | stolen |
|---|---|---|---|---|---|---|---|---|
| old | 28,220 | 63.6 | 73,399 | 280 + 218 | 48,235 | 2,302 | | **47.9%** |
| `da0166ae` | 108,125 | 31.2 | 125,141 | 123 + 86 | 22,807 | 826 | 3,497 | 0.1% |
| old | 80,658 | 48.9 | 90,186 | 191 + 107 | 33,292 | 607 | | 0.1% |
| `da0166ae` | 114,088 | 29.0 | 135,188 | 117 + 80 | 20,709 | 749 | 3,547 | 0.2% |
| old | 74,700 | 63.9 | 62,459 | 210 + 114 | 32,768 | 1,111 | | 0.2% |
| `da0166ae` | 111,473 | 29.2 | 132,129 | 121 + 83 | 21,103 | 850 | 4,050 | 0.1% |

There was no time to repeat the spoiled run. The two quiet pairs give 1.41 and 1.49 times the steps, and 0.59 and 0.46 of the backlog's time.
The old build's four earlier quiet runs took 48 to 53 s, so the 63.9 is the odd one, and a half is not reached.

## Five million sleepers

`bin/tidewell bench workloads/cold-62k.json --nodes 3 --partitions 5 --clone-sleepers --drain 3m`, at `9aea52ca`.

**The workload is defined for three nodes, and the earlier full-size runs of format 13 record no `--nodes`, which means 15.** Each of those held one partition in the same memory, and a wipe lost one replica. Here a node holds all, and rebuilds six.
So their verdicts were for an easier case.

The first run was stopped by our limit of 700 s, and its output was lost. It has no audit and no figures. Its cores waited 5,919 s for the host, which is **26%** of their time.
The second took 415 s and lost **3.6%**. There was no time for a third, or for `cold.json`.

| | undisturbed | with the split | with the rebuild |
|---|---|---|---|
| steps/s | 61,556 | 61,497 | 41,057 |
| p99 | 75 | 78 | 44,040 |
| p99 of a wake-up's lag | 41 | 45 | 52,429 |
| reads for a wake-up, for each replica | 0.36 | 0.37 | 0.99 |
| reads a second on the worst loop | 7 | 6 | 56 |

The split's gap was 147. The slowest 10 s did 16,213 steps a second, the longest gap was 13,205, and 1,918 turns ran out. CPU was 222 + 121.

The cluster kept up for 25 s after the wiped node's return, and fell behind in all partitions from second 141 until the load ended. In that stall the nodes logged 36 changes of members, and the probe of the machine's disk waited 26 times.
Over the run, 505 entries waited a mean of 1.5 s for compactions, and 2,019 waited 213 ms for reads. **The cause is not known.** All nodes share one disk, and we do not know when the time was stolen, so the machine may have had a part.
It may also be the known issue of nodes with 1.5 GiB that stay behind once they are. A quiet run with profiles from second 135 on would tell.

## Faults

`bin/tidewell bench workloads/failover.json`. Only the first two ran in turn. Each fault has its gap, and then the gap after its return.

| | steps/s | p50 | p99 | kill | pause | isolation | worker's kill | power loss | wipe | CPU | stolen |
|---|---|---|---|---|---|---|---|---|---|---|---|
| old | 61,935 | 40,894 | 81,265 | 1,987, 286 | 2,558, 795 | 1,722, 458 | 258, 787 | 618, 275 | 322, 425 | 233 + 112 | **15.8%** |
| `4276b921` | 81,222 | 27.8 | 2,621 | 117, 431 | 491, 76 | 441, 240 | 128, 509 | 136, 721 | 213, 610 | 133 + 103 | **6.1%** |
| `5739878e` | 81,197 | 16.3 | 73 | 86, 42 | 458, 45 | 445, 39 | 124, 36 | 182, 228 | 43, 39 | 133 + 103 | 0.4% |

The first pair compares nothing: the host took too much, and unequally. The new build's costliest stall lasted 27 s from the wiped node's return, and the probe of the machine's disk waited eight times in it.

The quiet run's five costliest stalls were at the leaders' return, the pause, the isolation, the power loss, and 5 s after that return. Nothing like the first run's stalls [outside the faults](stalls-of-failover.md) came back.
Its p99 is 0.63 and 0.52 of the old build's two quiet runs on other machines, [115](peak-and-sleepers-first-runs.md#faults) and [141](costs-of-format-12.md#faults-at-full-size).

## The other workloads

One run each, with the default 15 nodes.

| file | commit | steps/s | p99 by measured phase | gap | CPU | a node's memory, MB | stolen |
|---|---|---|---|---|---|---|---|
| `hot.json` | `4276b921` | 41,700 | 4,751, 31 | 463 | 204 + 132 | 826 | **21.6%** |
| `brownout.json` | `4276b921` | 80,204 | 41, 65, 766, 127, 2,343, 2,048 | 623 | 132 + 119 | 1,493 | 0.2% |
| `storm.json` | `5739878e` | 49,423 | 39, 20,972 | 21,961 | 147 + 101 | 1,234 | 0.7% |

**`brownout.json`** is slow after each trouble of the gateway, and not during it. The delayed charges come on top of the load, at 86,000 to 96,000 steps a second, and new bookings then wait to be taken.
The only earlier figures are of [a shortened file on a busy host](benchmarks-to-format-5.md), with 6,586 after the outage, so they show neither a gain nor a loss.

**`storm.json`** includes an outage of 20 s. Its first 507,495 timers drained in 21.7 s, with a p99 of 49 meanwhile. After the outage, the leases drained in 21.9 s and the timers in 33.4.
[Format 12](costs-of-format-12.md#faults-at-full-size) had 23.5 s, 58, 31 s and 38 s, and its nodes took 178 µs a step.

**`hot.json`** shows only that its audit passes. Format 9 had a p99 of 20 and 26 on a quiet machine.
