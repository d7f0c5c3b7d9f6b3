# What the fixes of format 12 cost

All runs had 32 AMD EPYC cores and each build's own harness, and all passed their audits. The old build is `aa901a6e`.

## `sprint.json`

It ran three times in turn with the new build at `ec6ad101`. The two runs that lost over 3% of the machine to its host have no repeat here.

| run | build | stolen | steps a second | time to reserve: p50, ms | p99, ms | p99 of the step `charge`, ms | longest gap, ms | CPU for a step: nodes, µs | workers, µs | healthy |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | old | 8.9% | 79,875 | 17 | 64 | 36 | 54 | 117 | 99 | no |
| 1 | new | 0.3% | 79,816 | 14 | 32 | 32 | 209 | 118 | 105 | no |
| 2 | old | 1.8% | 79,809 | 13 | 28 | 20 | 32 | 112 | 100 | yes |
| 2 | new | 0.3% | 79,820 | 14 | 33 | 33 | 190 | 116 | 104 | no |
| 3 | old | 2.0% | 79,821 | 14 | 35 | 22 | 35 | 113 | 101 | no |
| 3 | new | 3.1% | 79,783 | 19 | 52 | 51 | 226 | 122 | 111 | no |

Nodes and workers each take about 4% more CPU. The new build is not healthy because `charge` has a p99 of 32 ms and `announce` one
of 27, where 25 are allowed. `charge` is a call, and each call is now recorded as begun first.

Six earlier runs, with the new build at `ed5de9e0`, all lost between 3.7% and 24%. Their p99 to reserve was 741, 59 and 129 ms on the
old build, and 80, 77 and 87 on the new. Their seconds hint at the gap's cause. Now and then the slowest `reserve` takes 250 to 300 ms
while other steps stay quick, in both builds. That fits a turn on a busy key which runs out unused after `api.TurnTime`. It was not traced,
and does not explain why quiet runs show the gap only on the new build.

## Faults at full size

| workload | build | stolen | steps a second | time to reserve: p50, ms | p99, ms | longest gap, ms | CPU for a step: nodes, µs | workers, µs | a node's memory, MB |
|---|---|---|---|---|---|---|---|---|---|
| `failover.json` | `8440d9fe` | 9.9% | 69,139 | 14,811 | 54,788 | 1,155 | 210 | 113 | 1,206 |
| | old | 8.5% | 81,196 | 34 | 210 | 1,315 | 152 | 98 | 1,050 |
| | `ec6ad101` | 0.2% | 81,193 | 22 | 141 | 888 | 156 | 106 | 1,024 |
| `storm.json` | `8440d9fe` | 0.0% | 49,004 | 29 | 20,447 | 21,896 | 178 | 104 | 1,081 |

**The first run fell behind after its first fault, and ended far behind.** The old build kept its rate on another machine that lost nearly as
much, so the new one may have less to spare. Each is one run.

In `storm.json`, the first wave of 507,495 timers drained in 23.5 s, with a p99 to reserve of 58 ms meanwhile. After the outage of 20 s,
500,000 leases drained in 31 s, and 610,672 timers in 38 s.
