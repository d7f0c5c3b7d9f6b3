# The peak and the sleepers: the first runs

All runs were on a separate, quiet machine of 32 cores, a fresh one for each comparison. Nodes, workers and the harness shared it. Every run is here, and every one passed its audit.
**Only the first two tables have three runs of each side.** The rest are single runs, for lack of time. A run that lost over 3% to the host is marked, and only that of `cold-62k.json` was repeated.

"Old" is `c0b31c01` with the new harness: `tools/baseline /tmp/old c0b31c01`. The new side is built by `make build`, and its rows are `auto` unless a table says otherwise.
Times to reserve and gaps are in ms. CPU is in µs a step, for the nodes + the workers.

## The targets

[The last runs](peak-and-sleepers.md) replace these verdicts.

| target | measured | verdict |
|---|---|---|
| A burst does 1.35 times the old steps | 1.12 | missed |
| Its backlog is gone in half the time | 0.82 | missed |
| The capacity of six cores is 1.35 times the old | between 1.45 and 1.89 | met, in one run |
| An episode at three times that does 85% of it | 83.4% | missed, in one run |
| `sprint.json`: 0.85 times the p99, and no gap over 80 ms | 0.82, and 32 ms | met |
| `failover.json`: 0.7 times the p99, and no gap over 550 ms | 1.83, and 755 ms | missed, in one run |
| `cold-62k.json`: within its memory, never under 90% for 10 s, and the rebuilt node catches up | 1,272 of 1,536 MB, 96%, 17 s | met, in one run |
| Its p99 is under 100 ms undisturbed | 56 | met, in one run |
| Its p99 is under 300 ms through the split, and the rebuild | 350, and 57 | missed for the split, in one run |
| `cold.json` at 4,096 MB holds its rate until the split | 96% of it, with wake-ups 33 s late | missed, in one run |
| It never does under 60% for 10 s, and drains in three minutes | 73%, and under a minute | met, in one run |
| One read for a wake-up, under 0.1 for a new booking, under 30 a second on a loop | 0.35 to 0.39 for each replica, 0.00, 15 | met on `cold-62k.json` |
| Under 100 reads a second on a loop in a backlog | 11 on `cold-stall.json`, and 354 on `cold.json` | missed on the second |
| `cold-stall.json` is under 100 ms within 60 s | 19 s | met, in one run |

Not run: the 20 million ended runs, the 50 million sleepers, sleepers that were not cloned, `peak.json`, `day.json`, and each change against its neighbouring commit.

## A burst

`bin/tidewell bench workloads/overload.json --nodes 6 --partitions 12 --drain 5m`, in turn. New is `56baffb9`.

| | steps/s in the burst | backlog gone, s | steps/s over the episode | CPU | p50 | p99 | gap | turns run out | stolen |
|---|---|---|---|---|---|---|---|---|---|
| old | 51,199 | 60.2 | 77,864 | 283 + 154 | 20,316 | 50,856 | 1,880 | | **4.93%** |
| new | 81,614 | 43.5 | 87,204 | 166 + 106 | 11,928 | 46,662 | 918 | 6,394 | 0.56% |
| old | 81,351 | 52.9 | 78,339 | 183 + 110 | 13,369 | 36,438 | 1,075 | | 0.50% |
| new | 90,176 | 42.9 | 88,839 | 148 + 97 | 11,796 | 45,613 | 793 | 3,544 | 0.06% |
| old | 80,698 | 51.6 | 84,388 | 191 + 112 | 13,107 | 34,865 | 700 | | 0.09% |
| new | 90,974 | 47.2 | 78,722 | 150 + 97 | 9,241 | 49,545 | 463 | 3,404 | 0.03% |

The machine is the limit. The old build is saturated at about the workload's base load of 80,000 steps, and the workers and the harness take half of the CPU.
So nodes that are a fifth cheaper give 12% more steps. The burst's p99 is worse than the old one. No node logged a lost leadership.

## A steady peak

`bin/tidewell bench workloads/sprint.json`, in turn. New is `56baffb9`. All did 79,800 steps a second, and no turn ran out in the new build.

| | p50 | p99 | gap | CPU | a node's memory, MB | stolen |
|---|---|---|---|---|---|---|
| old | 13.5 | 30.2 | 176 | 116 + 104 | 425 | 0.16% |
| new | 13.5 | 25.1 | 26 | 121 + 96 | 670 | 0.25% |
| old | 14.7 | 32.5 | 156 | 118 + 106 | 441 | 0.33% |
| new | 13.6 | 24.6 | 26 | 120 + 96 | 682 | 0.27% |
| old | 13.8 | 30.5 | 36 | 118 + 105 | 426 | 0.17% |
| new | 15.2 | 29.7 | 32 | 124 + 99 | 665 | 1.62% |

With `--archive file:///some/empty/folder` against without, at `7924413d`. The archive took 433 MB.

| archive | p50 | p99 | gap | CPU | a node's memory, MB | stolen |
|---|---|---|---|---|---|---|
| off | 14.1 | 26.4 | 29 | 120 + 96 | 676 | 0.89% |
| on | 13.4 | 31.4 | 45 | 116 + 93 | 718 | 0.14% |
| off | 13.7 | 25.0 | 32 | 120 + 96 | 679 | 0.83% |

## Followers' rows in a burst

The burst's command with `--follower-rows`, at `7924413d`.

| rows | steps/s in the burst | backlog gone, s | steps/s over the episode | CPU | p99 | gap | turns run out | stolen |
|---|---|---|---|---|---|---|---|---|
| `auto` | 80,505 | 55.1 | 70,275 | 149 + 109 | 46,924 | 896 | 3,304 | **8.64%** |
| `never` | 81,958 | 67.8 | 60,140 | 185 + 99 | 39,322 | 779 | 4,425 | 1.04% |
| `always` | 84,247 | 47.5 | 85,776 | 154 + 104 | 44,827 | 859 | 6,845 | 1.74% |

Without rows, this run was no faster than the old build's on another machine of the same kind, and its backlog lasted longer, with a trickle for its last 20 s.
So the burst's gain seems to be that of the rows alone. Nothing here shows a gain between `56baffb9` and `7924413d`.

## The capacity of three nodes on six cores

`bin/tidewell capacity workloads/capacity.json --rate 10000`. New is `a83a2a4b`. The last row of each side is the overload.

| | steps/s offered | done | p99 | the nodes' CPU | stolen |
|---|---|---|---|---|---|
| old | 50,010 | 50,041 | 80 | 105 | 0.07% |
| old | 64,999 | 58,236 | 1,475 | 100 | 0.12% |
| old | 57,033 | 50,549 | 1,442 | 107 | **8.59%** |
| old | 53,402 | 31,382 | 10,093 | 170 | **22.47%** |
| old | 51,686 | 25,746 | 11,403 | 190 | **35.32%** |
| old | 149,619 | 29,474 | 42,992 | 180 | **18.58%** |
| new | 50,010 | 49,992 | 44 | 85 | 0.08% |
| new | 64,999 | 65,023 | 58 | 67 | 0.02% |
| new | 84,681 | 85,386 | 283 | 58 | 0.03% |
| new | 109,688 | 72,055 | 8,094 | 78 | 0.23% |
| new | 96,292 | 80,132 | 3,359 | 70 | 0.62% |
| new | 90,290 | 90,633 | 130 | 58 | 0.03% |
| new | 93,270 | 94,387 | 183 | 57 | 0.03% |
| new | 279,682 | 61,109 | 25,821 | 94 | 0.11% |

The host spoiled the old search, so its capacity is only known to lie between 50,041 and 65,000. It did 58,236 when overloaded, against which the new 94,387 is 1.62 times.
The new episode did 78,756 steps a second, and its backlog was gone after 25.5 s. A step still gets dearer when the nodes are behind, from 57 µs to 94.

## Faults

`bin/tidewell bench workloads/failover.json`. New is `a83a2a4b`. Both did 81,200 steps a second.

| | p50 | p99 | longest gap | gap at the kill | pause | isolation | worker's kill | power loss | wipe | CPU | stolen |
|---|---|---|---|---|---|---|---|---|---|---|---|
| old | 20.5 | 115 | 852 | 66 | 852 | 749 | 125 | 91 | 36 | 158 + 104 | 0.08% |
| new | 17.4 | 210 | 755 | 111 | 518 | 537 | 72 | 92 | 41 | 133 + 103 | 0.19% |

A silent leader is replaced within the target. The miss comes from stalls that are put down to no fault: one between seconds 80 and 89, whose worst second had a p99 of 901 ms,
and others after second 190, with a gap of 452 ms. **Their cause is not known.** Entries that waited for a follower's disk took 31 ms where the old run's took 14,
and the host counted 73 s of cores waiting for it against 7, so the machine may have had a part. That is a guess, and the run stands.

## Five million sleepers

`bin/tidewell bench workloads/cold-62k.json --clone-sleepers --drain 3m`, and the same for `cold.json` with `node_memory_mb` set to 4096.
The files run each sleeper's booking. The flag writes copies into the stores instead, which [differs](../design/cold-instruments.md#filling-a-store) from a cluster that has run them.
The three figures in a cell are for the phases: undisturbed, with the split, and with the rebuild.

| | `cold-62k` at `f3720e06` | `cold-62k` at `7924413d` | `cold` at `f3720e06` |
|---|---|---|---|
| stolen | **3.23%** | 1.07% | 1.47% |
| steps/s | 61,586, 61,484, 61,679 | 61,596, 61,495, 61,674 | 79,045, 68,339, 73,551 |
| the slowest 10 s | 60,367 | 59,375 | 60,314 |
| p50 | 21.6 | 18.3 | 733 |
| p99 | 109, 155, 95 | 56, 350, 57 | 930, 18,219, 19,530 |
| p99 in the split's own 20 s | 549 | 2,294 | 20,185 |
| p99 of a wake-up's lag | 60, 92, 55 | 32, 377, 33 | 32,637, 54,002, 58,720 |
| longest gap, which was the split's | 443 | 1,627 | 4,412 |
| the rebuilt node caught up after, s | 25 | 17 | 46 |
| a node's memory, MB | 1,361 | 1,272 | 2,061 |
| CPU | 191 + 124 | 191 + 126 | 182 + 109 |
| reads for a wake-up, for each replica | 0.35, 0.38, 0.39 | 0.35, 0.38, 0.38 | 0.38, 0.81, 0.57 |
| reads for a new booking | 0.00 | 0.00 | 0.00 |
| reads a second on the worst loop | 2, 4, 20 | 2, 5, 15 | 3, 354, 73 |
| turns run out | 16 | 25 | 1,321 |

A third of a read for each replica is what one read on the leader gives, when both followers take its rows.
The whole `cold.json` is short of CPU rather than of reads: 41,292 slow entries were put down to applying, 13,953 to the scheduler, and 2,824 to reads. One worker's lease ended in it.
[A later entry](../design/warm-splits.md#at-full-size) has shortened runs with a split that begins warm.

## A stall

`bin/tidewell bench workloads/cold-stall.json --nodes 3 --partitions 1 --drain 5m`, at `a83a2a4b`, with 0.04% stolen. The p99 was 33 ms before the workers' pause of 12 s.
After it the cluster did up to 28,000 steps a second against a load of 16,200, and no second had a p99 over 100 ms from 19 s on. The worst loop read 11 times a second, averaged over that phase's 80 s.

## Later runs

These came after the worker's line, the warm split and the cheaper step. The machine and the method are the same, and every run passed its audit.

### The burst again

New is `3fb44eae`, in turn.

| | steps/s in the burst | backlog gone, s | steps/s over the episode | CPU | p99 | gap | stolen |
|---|---|---|---|---|---|---|---|
| old | 53,276 | 64.6 | 69,877 | 279 + 151 | 51,380 | 1,583 | 2.22% |
| new | 106,100 | 32.6 | 123,357 | 123 + 83 | 24,773 | 627 | **3.19%** |
| old | 78,277 | 51.7 | 85,845 | 198 + 114 | 36,438 | 886 | 0.61% |
| new | 106,477 | 32.3 | 123,875 | 126 + 84 | 26,083 | 1,000 | 1.13% |
| old | 81,046 | 48.3 | 91,743 | 189 + 113 | 34,603 | 1,104 | 0.37% |
| new | 116,932 | 28.5 | 138,679 | 117 + 78 | 21,234 | 702 | 0.07% |

By the medians, the burst does 1.36 times the old steps, which only just meets 1.35. Its backlog is gone in 0.62 of the time, which misses a half.
The machine is still full, and a step costs the nodes and the workers two thirds of what it did.

### The steady peak again

New is `1a6232ab`, in turn. The first pair lost too much to the host, and there was no time to repeat it. The generator was on time again, with 0.9 ms in the quiet runs.

| | p50 | p99 | gap | CPU | stolen |
|---|---|---|---|---|---|
| old | 20.2 | 86.5 | 77 | 124 + 108 | **5.83%** |
| new | 17.3 | 45.1 | 71 | 126 + 98 | **5.01%** |
| old | 14.9 | 36.6 | 213 | 118 + 106 | 0.53% |
| new | 14.2 | 28.7 | 29 | 123 + 97 | 0.78% |
| old | 13.5 | 31.9 | 33 | 116 + 104 | 0.16% |
| new | 13.8 | 24.1 | 25 | 121 + 98 | 0.35% |

The p99 is 0.78 times the old. At this load the nodes still cost 4% more than the old ones, and the workers 8% less.

### The archive again

`sprint.json`, without and with `--archive file:///some/empty/folder`, in turn. Each cell is a run's p99, with its stolen time. All kept their rate.

| commit | without | with | ratio of the medians |
|---|---|---|---|
| `d76c81d4` | 426 (**5.0%**), 45 (**3.9%**), 52 (**3.5%**) | 63 (2.5%), 46 (1.3%), 50 (2.9%) | spoiled, and repeated |
| `d76c81d4` | 22.1 (0.9%), 24.7 (0.3%), 26.4 (0.5%) | 28.9 (0.1%), 38.1 (1.8%), 27.1 (0.1%) | 1.17 |
| `847444fb`, whose shipper [paces its reads](../design/archive.md) | 32.6 (**3.1%**), 25.9 (0.7%), 27.3 (0.2%) | 26.1 (0.5%), 23.8 (0.3%), 24.2 (0.1%) | 0.89, or 0.91 without the spoiled run |

An archive makes nothing faster, so the last ratio is noise: the cost is below what three runs can show. Other changes lie between those two commits.
In the last row the generator ran up to 9 ms late, on both sides, where it had been 1 to 3.

### Many clients

One run each of `bin/stress` at `847444fb`, with at most 0.1% stolen. [The manual](../../docs/benchmarks.md#many-clients) has the commands.

| load | result |
|---|---|
| 1,000 consumers | 3.03 commands a job, and delivery at a p50 of 6.0 and a p99 of 10.6 |
| 10,000 watches | delivery at a p99 of 4.8. A put cost the nodes 698 µs before any watch, 706 unwatched, and 1,033 watched |
| 1,000 workers on 150 partitions | 0.83 cores idle. At 500 runs a second, a p50 of 5.3 and a p99 of 10.7, with 4.6 cores. No run failed, and the same held during a restart of all workers |
