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

## At the release

The machines were as above. The old side is `f3fb8e5f` with this release's harness, and the two ran in turn. Every run that ended passed its audit. The figures are of the last phase.

`bin/tidewell bench workloads/sprint.json`, with 15 nodes in 5 partitions. The first three pairs lost too much to their host, so they were repeated. Only small changes of runs after a loss and of the shipper came after `280624d1`.

| | stolen, % | p50, ms | p99, ms | CPU for a step: nodes, µs | workers, µs |
|---|---|---|---|---|---|
| `f3fb8e5f` | 17.7, 4.0, 12.4 | 22, 15, 22 | 100, 31, 63 | 97, 119, 121 | 98, 97, 95 |
| `3b168e72` | 12.8, 9.5, 0.0 | 25, 19, 12 | 255, 69, 23 | 122, 111, 117 | 99, 101, 94 |
| `f3fb8e5f` | 15.8, 0.1, 0.0 | 29, 12, 12 | 81, 24, 22 | 102, 117, 112 | 108, 93, 89 |
| `280624d1` | 0.0, 0.0, 0.0 | 11, 12, 12 | 22, 23, 23 | 109, 120, 118 | 88, 95, 93 |

In the two quiet pairs, all fixes together cost the nodes 3 and 5% more CPU, and the workers 2 and 4%. The p99 moved by -0.5 and +1.2 ms. The new build's own runs differ by 10% in CPU, so that cost is not sure.

`bin/tidewell bench cold-pause.json --nodes 3 --partitions 5 --drain 2m`, and `crowd.json --nodes 3 --partitions 100 --drain 2m`, which offers 81,000 steps a second. An old run was cut off once it had plainly not caught up, and so has no audit.

| workload | build | stolen, % | steps a second | p50, ms | p99, ms | nodes, µs | workers, µs |
|---|---|---|---|---|---|---|---|
| the pause | `f3fb8e5f` | up to 3.0, 1.5 | about 50,000 at the cut | | 20,054 and 38,271 at second 100 | | |
| the pause | `3b168e72` | 0.2, 0.7 | 63,100, 65,800 | 20, 26 | 1,982, 5,210 | 196, 193 | 117, 115 |
| the crowd | `f3fb8e5f` | 3.2 | about 34,000 at the cut | | 47,448 at second 70 | | |
| the crowd | `3b168e72` | 0.6 | 58,300 | 4,554 | 38,010 | 222 | 193 |

The pause still misses its last p99 of 300 ms, since the end of its backlog reaches into that phase. The crowd still does 72% of what is offered.
