# The stalls of `failover.json`

[Its first full run](peak-and-sleepers-first-runs.md#faults) of format 13 had stalls that belonged to no fault, between seconds 80 and 89 and from 190 on. **No cause was found in the
product.** [Later runs](peak-and-sleepers.md#faults) have the full file again. What follows points to a machine that was short of cores, and does not prove it.

The benchmark now lists its stalls, by partition and with what the nodes logged. It also probes the machine's cores and disk.

## At full rate, cut to 66 s

The six faults come at seconds 10, 20, 30, 40, 45 and 56, for 2 to 5 s, and bookings wait 2 to 9 s. So faults are three times as dense, and the state is smaller.
Old is `c0b31c01` and new is `b8a2554b`, in turn on a separate machine of 32 cores. Every audit passed. Times are in ms.

| | p50 | p99 | gap: kill | pause | isolation | power loss | longest | stolen | cores' wait for the host, s |
|---|---|---|---|---|---|---|---|---|---|
| old | 47.6 | 489 | 102 | 1,011 | 748 | 154 | 1,011 | 2.7% | 59 |
| new | 24.5 | 113 | 129 | 473 | 460 | 112 | 473 | **3.5%** | 80 |
| old | 28.7 | 255 | 66 | 850 | 714 | 122 | 850 | 1.6% | 33 |
| new | 17.9 | 71 | 50 | 487 | 454 | 104 | 487 | 0.5% | 10 |
| old | 27.1 | 203 | 39 | 861 | 720 | 90 | 861 | 0.9% | 18 |
| new | 21.5 | 104 | 72 | 458 | 442 | 104 | 458 | 1.5% | 38 |

The medians' ratio is 0.41. The run over 3% was not repeated, for lack of time. The changes to [elections and quiet clients](../design/silent-leaders.md) were not timed by themselves at this size.

- In each build, the p99 rises with the wait for the host. The first full run compared a new build that waited 73 s with an old one that waited 7.
- Both builds have stalls outside faults, and nearly all of those hit several partitions at once. Each node has only one partition.
- A silent leader makes 2,100 to 3,400 bookings slow, against 4,600 and more. The return of five nodes makes 350 to 5,700 slow, in all partitions, while they replay their logs.

## Guesses that were wrong, or not shown

These ran on five crowded cores.

| guess | test | result |
|---|---|---|
| The log's first truncation, which comes near second 80 | The whole file on one partition, at about a full-size partition's rate | Every replica truncated. Seconds 81 to 89 and 166 to 210 had no listed stall. |
| The balancer hands leads back a minute after the power loss, at second 195 | Eight hand-overs under load, with rows | Gaps of at most 82 ms. In the whole file on 15 nodes, at 1,200 bookings a second, no lead moved then. |
| Something else that comes with time | That same run | It did stall from second 182 on, in all partitions and in the generator. The nodes logged only waits for cores, and used no more CPU. The machine's load was about 80. That this came at the same seconds is unexplained. |

## Half of a large frame

One node on two cores served `keelson bench kv --rate 1000`, beside `flood -kind trickle -clients 300`. These are the p99s in ms of four pairs of 8 s, without and with the flood.

| | | | | |
|---|---|---|---|---|
| `c0b31c01` | 49, 50 | 5, 8 | 13, 66 | 27, 40 |
| format 13 | 25, 41 | 9, 4 | 28, 17 | 30, 26 |

The new build's worst ratio is 1.7, and the old one's 5. The machine had a load of about 50, so a rise that stays under 30 ms would not show. Over HTTP and gRPC the new build had 15 and 20 ms, in one run each.
