# What the fixes of format 11 cost

`tidewell bench workloads/sprint.json` ran three times in turn at `aa901a6e` and at `bb274426`, each with its own harness, on 32 AMD
EPYC cores. All six passed their audits. Three lost over 3% of the machine to its host, and have yet to be repeated.

| run | build | stolen | steps a second | p99 of the step `reserve`, ms | longest gap, ms | CPU for a step: nodes, µs | workers, µs | healthy |
|---|---|---|---|---|---|---|---|---|
| 1 | old | 8.9% | 79,831 | 35 | 215 | 121 | 103 | no |
| 1 | new | 13.3% | 79,859 | 56 | 180 | 123 | 107 | no |
| 2 | old | 9.6% | 79,811 | 38 | 174 | 115 | 102 | no |
| 2 | new | 1.3% | 79,815 | 24 | 201 | 121 | 109 | no |
| 3 | old | 0.4% | 79,815 | 16 | 28 | 111 | 99 | yes |
| 3 | new | 0.3% | 79,825 | 19 | 183 | 120 | 107 | no |

In the quiet pair, nodes took 8% more CPU and workers 7%, which is about [what format 10 cost](costs-of-format-10.md).
**Both quiet runs of the new build had a gap of about 190 ms, and were not healthy.** Its cause is unknown.
[The changelog](../../CHANGELOG.md) has what the fixes cost in waits.
