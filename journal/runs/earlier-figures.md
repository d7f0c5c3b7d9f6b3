# The figures before the work on the peak

These are all the runs up to `2d69213`. [docs/benchmarks.md](benchmarks-to-format-5.md) has the present ones. Times are in milliseconds.

## On the Xeon: peak, failover and storm

A virtual machine with 32 Intel Xeon cores, 125 GiB and one ext4 disk, holding all 15 nodes, the workers and the
load. Nodes that share a machine share its cores, which is 3 threads each here. Up to four cores were building and
testing during the runs marked \*. Every audit passed.

```sh
bin/tidewell bench workloads/peak.json --json result.json
```

| file | commit | steps/s | most in flight | time to reserve p50 | p99 | p99.9 | worst | wake lag p99 | CPU: nodes | workers | node MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `peak.json` \* | `2766ad7` | 81,147 | 2,091,505 | 26 | 82 | 118 | 213 | 38 | 0.207 | 0.054 | 681 |
| `peak.json`, being profiled | `54d1089` | 81,164 | 2,091,264 | 23 | 73 | 97 | 173 | 34 | 0.209 | 0.056 | 681 |
| `sprint.json` | `54d1089` | 79,813 | | 10.6 | 20 | 30 | 43 | 9.6 | 0.183 | 0.065 | |
| `sprint.json` | `54d1089` | 79,821 | | 11.2 | 22 | 31 | 45 | 10.2 | 0.184 | 0.066 | |
| `sprint.json` | `54d1089` | 79,811 | | 11.4 | 23 | 48 | 67 | 10.8 | 0.185 | 0.066 | |
| `hot.json` | `54d1089` | 41,386 | | 7.6 | 15 | 24 | 42 | 7.2 | 0.311 | 0.105 | |
| `failover.json` \* | `f57f2c0` | 81,209 | 370,611 | 55 | 2,621 | 3,064 | 3,768 | 2,703 | 0.197 | 0.056 | 742 |
| `storm.json` \* | `f57f2c0` | 49,423 | 534,497 | 178 | 28,049 | 34,079 | 41,527 | 43,778 | 0.264 | 0.071 | 673 |
| `failover.json` | `e49fa03` | 81,192 | 368,472 | 22 | 709 | 1,753 | 2,912 | 135 | 0.203 | 0.058 | 835 |
| `storm.json` | `e49fa03` | 49,423 | 536,989 | 11.2 | 25,952 | 29,753 | 31,948 | 35,389 | 0.246 | 0.071 | 663 |

The three runs of `sprint.json` were healthy. In both of `peak.json`, every replica truncated its log within the
window. `failover.json` runs on nodes whose disks and sockets can be made to fail, which are slower. Twice in that first run,
a backlog of over a second built up 7 to 9 s after a former leader had returned, and we do not know why. The figures of
`storm.json` include its outage of 20 s. [batching.md](../design/batching.md) has the profile at peak.

`keelson bench` at `54d1089`, three runs of 5 s, in thousands a second and then the p99:

| put | swap | append | queue |
|---|---|---|---|
| 425, 22.0 ms | 350, 26.2 ms | 422, 18.5 ms | 138, 105 ms |
| 438, 21.1 ms | 359, 25.6 ms | 411, 19.7 ms | 143, 75 ms |
| 435, 21.1 ms | 344, 27.6 ms | 420, 19.3 ms | 147, 69 ms |

## The EPYC machines

Virtual machines with 32 AMD EPYC cores, 125 GiB of memory and one ext4 disk, with Linux 6.18 and Go 1.26.8. All 15
nodes (5 partitions of 3 replicas), the workers and the load ran on one of them, with default settings and an fsync on
a majority before each acknowledgment.

Nothing else ran in the virtual machine, but its host had other tenants. **Wait** is the seconds for which the 32
cores, added together, waited for the host during a run. A run above 100 is marked † as disturbed. Smaller waits show
too: the same run had a p99 of 16 ms at a wait of 26, and of 31 ms at 64.

## Bookings

```sh
make build
bin/tidewell bench workloads/sprint.json --json result.json              # 16,000 bookings a second
bin/tidewell bench workloads/sprint.json --rate 4000 --json result.json
```

### `sprint.json`, by load

Commit `5fa0a9a`. Every audit passed. The slowest kind of step is `announce` in every run. CPU is in seconds for
1,000 steps.

| `--rate` | steps/s | time to reserve p50 | p99 | p99.9 | worst | slowest step p99 | wake lag p99 | CPU: nodes | workers | healthy | wait |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 100 | 488 | 3.9 | 7.6 | 14 | 16 | 7.3 | 4.9 | 5.2 | 0.73 | yes | 2 |
| 4,000 | 20,022 | 10.6 | 31 | 38 | 47 | 35 | 15 | 0.614 | 0.183 | no | 64 |
| 4,000 | 20,018 | 9.3 | 18 | 22 | 29 | 19 | 8.8 | 0.627 | 0.184 | yes | 28 |
| 4,000 | 20,025 | 9.3 | 16 | 20 | 29 | 17 | 7.8 | 0.632 | 0.185 | yes | 26 |
| 8,000 | 40,090 | 18 | 34 | 42 | 62 | 37 | 17 | 0.328 | 0.107 | no | 136 † |
| 12,000 | 59,847 | 25 | 70 | 108 | 162 | 75 | 31 | 0.237 | 0.082 | no | 44 |
| 14,000 | 69,851 | 27 | 65 | 100 | 143 | 68 | 30 | 0.207 | 0.073 | no | 30 |
| 16,000 | 79,929 | 43 | 226 | 342 | 586 | 193 | 103 | 0.183 | 0.064 | no | 75 |
| 16,000 | 79,714 | 58 | 140 | 174 | 282 | 151 | 63 | 0.173 | 0.064 | no | 87 |
| 16,000 | 79,836 | 35 | 78 | 110 | 178 | 79 | 36 | 0.182 | 0.066 | no | 56 |

No node used more than 425 MB. The nodes use 12 to 15 cores at every rate from 4,000 up, so their cost for a step
falls as the load rises.

Commit `e0f85df`, later and on a quieter host. The change of host and that of the code cannot be told apart.

| `--rate` | steps/s | time to reserve p50 | p99 | p99.9 | worst | slowest step p99 | wake lag p99 | CPU: nodes | workers | healthy | wait |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 6,000 | 29,996 | 8.7 | 15 | 23 | 57 | 16 | 7.5 | 0.422 | 0.138 | yes | 1 |
| 8,000 | 40,077 | 11.3 | 20 | 28 | 49 | 21 | 9.6 | 0.347 | 0.117 | yes | 9 |
| 10,000 | 49,987 | 11.2 | 20 | 27 | 48 | 21 | 9.7 | 0.287 | 0.099 | yes | 1 |
| 16,000 | 79,801 | 30 | 137 | 187 | 300 | 118 | 58 | 0.185 | 0.067 | no | 27 |
| 16,000 | 79,801 | 23 | 43 | 56 | 80 | 42 | 20 | 0.189 | 0.070 | no | 3 |
| 16,000 | 79,812 | 21 | 42 | 59 | 93 | 40 | 20 | 0.190 | 0.070 | no | 1 |

Every audit passed. Rates between 10,000 and 16,000 were not run on this host.

### Against the `baseline` tag

The [baseline](../design/baseline.md) cannot drain the full rate, so these are at `--rate 4000`, in the order in
which they ran. The rows of `5fa0a9a` are those above. Every audit passed.

| commit | time to reserve p50 | p99 | p99.9 | worst | CPU: nodes | workers | healthy | wait |
|---|---|---|---|---|---|---|---|---|
| `baseline` | 20 | 70 | 479 | 5,652 | 0.587 | 0.203 | no | 194 † |
| `5fa0a9a` | 10.6 | 31 | 38 | 47 | 0.614 | 0.183 | no | 64 |
| `baseline` | 31 | 651 | 9,372 | 24,119 | 0.523 | 0.193 | no | 271 † |
| `5fa0a9a` | 9.3 | 18 | 22 | 29 | 0.627 | 0.184 | yes | 28 |
| `baseline` | 11.4 | 21 | 33 | 284 | 0.687 | 0.225 | yes | 10 |
| `5fa0a9a` | 9.3 | 16 | 20 | 29 | 0.632 | 0.185 | yes | 26 |

Only the last pair is fair to the baseline. At this rate the gain is modest, except in the worst case. What has
changed is that four times the rate now drains.

### `scarce.json` and `hot.json`

Commit `f57f2c0`, one run each. Both audits passed, and neither run was healthy.

| file | steps/s | time to reserve p50 | p99 | worst | `reserve` p99 | worst | `second_leg` p99 | worst | wait |
|---|---|---|---|---|---|---|---|---|---|
| `scarce.json` | 30,291 | 15 | 41 | 102 | 24 | 84 | 56 | 103 | 187 † |
| `hot.json` | 41,365 | 23 | 103 | 285 | 60 | 232 | 158 | 414 | 166 † |

In `scarce.json`, 231,493 bookings were paid, 222,293 found a truck full and 25,785 were declined.

### `hot.json` with each design for busy keys

[The journal](../design/busy-keys.md) describes the designs. Commit `e0f85df`, one run each, on a copy of the file with
its phases cut to 5, 10 and 10 s. The three audits passed, and no run was healthy.

| design | steps/s | time to reserve p50 | p99 | `reserve` p99 | worst | `second_leg` p99 | worst | wait |
|---|---|---|---|---|---|---|---|---|
| turns, shared within a worker (the default) | 40,986 | 14 | 181 | 95 | 254 | 126 | 526 | 8 |
| turns, not shared (`shareTime = 0` in `internal/client/driver/turn.go`) | 32,541 | 25 | 32,768 | 31,850 | 47,264 | 43,516 | 47,268 | 30 |
| guarded add (`"reserve": "add"`) | 40,983 | 16 | 36 | 19 | 41 | 40 | 64 | 43 |

In the first run every kind of step had a long tail (`take` p99 79 ms), and one gap lasted 96 ms, so its p99 may not
be the busy key's doing. The second was told to stop at 55 s, and still wrote its result.

Plain retry (the `baseline` tag, wait 2) was stopped at 55 s, far from drained, so it has no audit and no figures. It
printed this progress; 199,969 bookings had arrived by second 25.

| second | steps/s | in flight | time to reserve p50 | p99 |
|---|---|---|---|---|
| 2 | 18,001 | 15,317 | 39 | 696 |
| 14 | 12,985 | 48,112 | 279 | 11,141 |
| 26 | 8,964 | 63,776 | 8,847 | 20,972 |
| 50 | 5,808 | 88,645 | 32,244 | 46,662 |

## Keys, streams and queues

```sh
bin/keelson dev --nodes 15 --partitions 5 --dir /tmp/keelson-bench &
bin/keelson bench kv --duration 5s --connections 8 --callers 4096   # or: kv --swap, stream, queue
```

Values have 128 bytes. Each cell is thousands a second, then the p99. A queue's job is pushed, popped and acked, and
its latency is from the push until a consumer has it. Every run passed its audit.

### As fast as they are answered

Commit `e0f85df`, with the command above. JetStream 2.15.3 ran just before each round: three servers, 5 shards of 3
replicas, an fsync before each acknowledgment, and 2,560 requests under way against Keelson's 4,096. Its records
have 100 bytes and its jobs 200. No wait was above 9.

| | Keelson: run 1 | 2 | 3 | JetStream: run 1 | 2 | 3 | ratio of medians |
|---|---|---|---|---|---|---|---|
| put | 335, 27 ms | 345, 26 ms | 359, 24 ms | | | | |
| swap | 288, 34 ms | 307, 30 ms | 296, 31 ms | 79, 61 ms | 78, 63 ms | 89, 62 ms | 3.8 |
| append | 332, 24.5 ms | 343, 24 ms | 347, 23 ms | 156, 33 ms | 159, 33 ms | 169, 31 ms | 2.1 |
| queue | 108, 101 ms | 113, 100 ms | 122, 87 ms | 5.6, 635 ms | 5.5, 642 ms | 6.0, 616 ms | 20 |

### At a fixed rate

The same commit and command with `--rate`, which counts latency from when a request was due. One run each; those at
150,000 had 2 s of warm-up, and the others 1 s. No wait was above 9.

| | p99 under 25 ms | p99 above it |
|---|---|---|
| put | 150, 20 ms | 200, 35 ms |
| swap | 150, 22 ms | 200, 32 ms |
| append | 150, 11 ms | 200, 35 ms |
| queue | 20, 19 ms | 40, 64 ms |

### By the number of callers

Commit `f57f2c0`, closed loop, one run each. The wait is for the whole row.

| | 4 connections, 2,048 callers | 8 and 4,096 | 4 and 8,192 | two processes like the first, added | wait |
|---|---|---|---|---|---|
| put | 113, 47 ms | 209, 49 ms | 242, 93 ms | 151, 66 ms | 267 † |
| swap | 134, 34 ms | 288, 29 ms | 302, 62 ms | 217, 40 ms | 120 † |
| append | 198, 20 ms | 187, 87 ms | 281, 54 ms | 224, 39 ms | 85 |
| queue | 44, 122 ms | 83, 98 ms | 113, 142 ms | 90, 92 ms | 199 † |

More callers give more, at a higher latency. A second process gives no more than the same callers in one.

## Workflow peers

The booking of `sprint.json` on DBOS Go 1.9.0 (PostgreSQL 15 with two standbys) and on Restate 1.7.12 (3 nodes, 12
partitions), with fsync on. They reserve with a guarded update or a serial handler, which is easier than a swap. Each
run measured 10 s after 5 s of warm-up, in turn with Keelson's runs at `e0f85df`, and passed its audit. The harnesses
for these and for JetStream are not in this repository.

| | offered steps/s | done | kept up | time to reserve p50 | p99 | CPU for 1,000 steps: servers | workers | wait |
|---|---|---|---|---|---|---|---|---|
| DBOS | 16,000 | 9,363 | no | 4,008 | 8,720 | 1.43 | 0.64 | 39 |
| DBOS | 16,000 | 11,060 | no | 2,194 | 4,328 | 1.40 | 0.60 | 2 |
| DBOS | 16,000 | 11,654 | no | 1,804 | 4,066 | 1.34 | 0.58 | 1 |
| Restate | 6,500 | 6,602 | no | 88 | 206 | 1.74 | 0.73 | 1 |
| Restate | 6,500 | 6,616 | yes | 79 | 191 | 1.72 | 0.72 | 0 |
| Restate | 6,500 | 6,634 | yes | 80 | 200 | 1.63 | 0.68 | 0 |
| Keelson, highest healthy run | 50,000 | 49,987 | yes | 11 | 20 | 0.29 | 0.10 | 1 |
| Keelson, three runs | 80,000 | 79,801 to 79,812 | yes | 21 to 30 | 42 to 137 | 0.19 | 0.07 | 1 to 27 |

DBOS was overloaded here and was not run at a lower rate, so these rows may understate it. Earlier, on another machine
with 32 cores, it sustained 16,000 steps a second at 0.96 + 0.39 s of CPU.
