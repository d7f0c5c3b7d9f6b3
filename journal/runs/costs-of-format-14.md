# What the first fixes of format 14 cost

`bin/tidewell bench workloads/sprint.json`, with 15 nodes in 5 partitions, on a fresh machine with 32 AMD EPYC cores whose first 48 GiB had been written to.
`f3fb8e5f` and `abdeeb84` ran in turn, each with its own harness. All six runs passed their audits, at 79,800 steps a second.

| | stolen, % | p99 of the step `reserve`, ms | CPU for a step: nodes, µs | workers, µs |
|---|---|---|---|---|
| `f3fb8e5f` | 0.25, 0.08, 0.09 | 12.7, 12.9, 12.7 | 87, 115, 115 | 96, 92, 93 |
| `abdeeb84` | 0.12, 0.12, 0.07 | 13.3, 13.1, 13.1 | 120, 120, 119 | 94, 94, 93 |

Nodes take about 4% more CPU, and the step about 0.4 ms longer at its p99. The share of each fix was not measured, and the time to reserve was not kept.

The first run's 87 µs is unexplained. Its cores waited 29 s for their host, where those of the others waited one, so its followers may have taken rows.
If so, that is the saving which [a follower that always executes](../design/rows.md) halves.
