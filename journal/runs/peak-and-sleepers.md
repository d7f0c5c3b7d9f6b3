# The peak and the sleepers, at full size

These are the last runs of format 13. [The first runs](peak-and-sleepers-first-runs.md) have those made while it was being built.
Each comparison had a fresh machine of 32 EPYC cores, which nodes, workers and the harness shared. Every run is here, and passed its audit. One that lost over 3% to the host is marked.

"Old" is `c0b31c01` with the new harness: `tools/baseline /tmp/old c0b31c01`. Times to reserve and gaps are in ms. CPU is in µs a step, for the nodes + the workers.

## The targets

Until the last runs are in, [the first runs](peak-and-sleepers-first-runs.md#the-targets) have the verdicts.

## Faults

`bin/tidewell bench workloads/failover.json`, in turn. Each fault has its gap, and then the gap after its return.

| | steps/s | p50 | p99 | kill | pause | isolation | worker's kill | power loss | wipe | CPU | stolen |
|---|---|---|---|---|---|---|---|---|---|---|---|
| old | 61,935 | 40,894 | 81,265 | 1,987, 286 | 2,558, 795 | 1,722, 458 | 258, 787 | 618, 275 | 322, 425 | 233 + 112 | **15.8%** |
| `4276b921` | 81,222 | 27.8 | 2,621 | 117, 431 | 491, 76 | 441, 240 | 128, 509 | 136, 721 | 213, 610 | 133 + 103 | **6.1%** |

The first pair compares nothing: the host took too much, and unequally. The new build's costliest stall lasted 27 s from the wiped node's return, and the probe of the machine's disk waited eight times in it.

## The other workloads

One run each, with the default 15 nodes.

| file | commit | steps/s | p99 by measured phase | gap | CPU | a node's memory, MB | stolen |
|---|---|---|---|---|---|---|---|
| `hot.json` | `4276b921` | 41,700 | 4,751, 31 | 463 | 204 + 132 | 826 | **21.6%** |
| `brownout.json` | `4276b921` | 80,204 | 41, 65, 766, 127, 2,343, 2,048 | 623 | 132 + 119 | 1,493 | 0.2% |

**`brownout.json`** is slow after each trouble of the gateway, and not during it. The delayed charges come on top of the load, at 86,000 to 96,000 steps a second, and new bookings then wait to be taken.
The journal has no earlier run of the whole file.
