# What the fixes of format 10 cost

`tidewell bench workloads/sprint.json` ran three times in turn at `aa901a6e` and at `11981c96`, each with its own harness, on 32 AMD
EPYC cores. All six passed their audits. Only the second pair lost under 3% of the machine to its host, and the others were not repeated.

| run | build | stolen | steps a second | p99 of the step `reserve`, ms | CPU for a step: nodes, µs | workers, µs | healthy |
|---|---|---|---|---|---|---|---|
| 1 | old | 9.8% | 79,792 | 26 | 115 | 99 | no |
| 1 | new | 7.0% | 79,829 | 27 | 116 | 107 | no |
| 2 | old | 0.5% | 79,829 | 15 | 106 | 96 | yes |
| 2 | new | 0.7% | 79,815 | 18 | 112 | 105 | no |
| 3 | old | 8.2% | 79,756 | 21 | 113 | 101 | no |
| 3 | new | 21.8% | 78,756 | 713 | 126 | 108 | no |

In the quiet pair, nodes took 6% more CPU and workers 9%, and the new build missed *healthy*. We did not find out by which line.
Opening every call is the likely cost, but it was not timed by itself.

The same was done at `ac024e98`, on a busier host. All six passed their audits, none was healthy, and each lost over 3%. They have yet to be repeated.

| run | build | stolen | steps a second | p99 of the step `reserve`, ms | CPU for a step: nodes, µs | workers, µs |
|---|---|---|---|---|---|---|
| 1 | old | 61.4% | 25,259 | 7,012 | 247 | 205 |
| 1 | new | 55.6% | 30,378 | 1,638 | 248 | 150 |
| 2 | old | 3.1% | 79,380 | 79 | 108 | 97 |
| 2 | new | 17.2% | 80,842 | 881 | 127 | 108 |
| 3 | old | 16.3% | 79,661 | 67 | 115 | 102 |
| 3 | new | 16.5% | 79,940 | 125 | 125 | 106 |

## Other costs

Only the last was measured.

- A frozen node's lone replicas wait for one other node, or for a restart.
- After a power cut, a group waits up to 30 s for partitions that are still opening.
- A node keeps up to 1 GiB of its disk free, and half as much as ballast. Each segment of its log takes one more sync.
- A write with an idempotency key takes one more pass over its payload.
- After a restore, tokens wait for an operator.
- Dozens of Python calls that compute at once take up to a third longer.

## Allocations

To know a repeat in another spelling, three nodes at first allocated about 9,300 bytes for a booking, and the limit of
`TestABookingAllocatesLittle` was raised for that. The comparison now works in the entry's scratch space. A booking measures 60,064 bytes,
and the limit is back at 70,000.
