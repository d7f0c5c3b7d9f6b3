# Benchmark runs up to the release of format 5

The worse runs are here too. Times are in milliseconds, and CPU is in seconds for 1,000 steps.
[workloads/README.md](../../workloads/README.md) defines the terms. Runs made while tuning are in the journal, and so are
[those of earlier code](earlier-figures.md).

**Unless it says that its workers were plain, a booking figure on this page is that of a tuned worker.** That had a hand-written codec and, in Go, `fasthttp`, a heap
ballast and few threads. Gaps were then counted for all clients together. The benchmark has had [plain workers](../design/benchmark.md#workers-are-plain) since `3728205`.

## What the fixes for bugs cost

**The fixes made bookings slower under load.** At about 80,000 steps a second, the median time to reserve about doubled in `sprint.json` and in three zones, and a worker takes 13 to 16% more CPU for a step.
The cluster still carries that rate, but it fell behind in one of the ten runs of `2ad06eb`, while the host was crowded. The nodes take no more CPU, and the median time of a lone booking is the same.

`83aab9c` is from before the fixes, and `2ad06eb` is the last commit that was measured. The figures in the other sections of this page are from before the fixes.
Every run here had plain workers, on a virtual machine of 32 EPYC cores whose host had other tenants. "Waited" is how long the machine's cores together waited for the host's.
**Every audit passed, and no run was healthy.**

### At full size, at `2ad06eb`

Each file ran once. `failover.json` and `gray.json` ran one after the other, and their wait was counted together.

| | took, s | waited, s | steps a second | p50, p99 to reserve | longest gap | workers' CPU | nodes' CPU |
|---|---|---|---|---|---|---|---|
| `peak.json`, with 2.1 million bookings in flight | 590 | 299 | 81,198 | 34.6, 268 | 686 | 0.115 | 0.155 |
| `failover.json` | 302 | 134 for both | 81,192 | 38.4, 219 | 947 | 0.115 | 0.158 |
| `gray.json` | 268 | | 81,139 | 25.6, 118 | 1,281 | 0.115 | 0.160 |
| `storm.json`, with its outage of 20 s | 222 | 29 | 49,420 | 28.5, 20,578 | 21,530 | 0.125 | 0.212 |

The nodes caught up after every fault. In `failover.json` that took 4.8 s after a pause, 5.1 s after isolation, 13.6 s after a kill, 15.3 s after all leaders lost power, and 30.2 s after a disk was wiped.
In `gray.json` it took at most 7.9 s. In `storm.json` the nodes had caught up 4.8 s after the outage, and the bookings were healthy for two seconds in a row 37 s after it.

### The README's figures, at `2ad06eb`

`peak.json` and `zones.json` were shortened and run [as they were at `14336ed`](#the-peak-on-loopback-and-in-three-zones), before the fixes. The wait is that of both files together, which took 194 to 197 s.

| file | run | waited, s | steps a second | time to reserve p50 | p99 | p99.9 | longest gap | workers' CPU | nodes' CPU |
|---|---|---|---|---|---|---|---|---|---|
| `peak.json` | 1 | 384 | 52,689 | 10,289 | 23,986 | 25,428 | 9,614 | 0.172 | 0.180 |
| | 2 | 31 | 80,963 | 26.4 | 66.6 | 85.5 | 57 | 0.119 | 0.146 |
| | 3 | 94 | 80,948 | 27.4 | 81.4 | 113.7 | 67 | 0.119 | 0.144 |
| `zones.json` | 1 | 384 | 81,125 | 49.7 | 133.1 | 175.1 | 165 | 0.118 | 0.151 |
| | 2 | 31 | 81,083 | 55.3 | 182.3 | 268.3 | 186 | 0.120 | 0.152 |
| | 3 | 94 | 81,075 | 69.1 | 221.2 | 297.0 | 324 | 0.118 | 0.148 |

The first run of `peak.json` fell 24 s behind, and the load's generator was itself 7 s late at its p99. The host was crowded then, but we did not show that this was the only cause.

By the medians, the p50 and p99 of `peak.json` went from 17 and 47 at `14336ed` to 27 and 81. Those of `zones.json` went from 27 and 52 to 55 and 182.
The two commits did not run side by side, and the earlier one waited less, 7 to 62 s. But in three zones, the run that waited 31 s here had twice the p99 of the one that waited 62 s there.

### Side by side: `83aab9c` and `4ca8c89`

The two commits ran in turn, three times each, and each run of both files took about 100 s. A few small fixes came after `4ca8c89`.

| | waited, s | `sprint.json`: steps a second | p50, p99 to reserve | workers' CPU | nodes' CPU | `lone.json`: p50, p99 |
|---|---|---|---|---|---|---|
| `83aab9c` | 36 | 79,795 | 25.5, 106.5 | 0.107 | 0.150 | 82.9, 87.0 |
| | 21 | 79,848 | 15.4, 41.0 | 0.102 | 0.148 | 84.0, 88.1 |
| | 18 | 79,774 | 21.5, 55.3 | 0.108 | 0.149 | 83.5, 87.6 |
| `4ca8c89` | 63 | 79,903 | 48.6, 170.0 | 0.121 | 0.136 | 84.0, 88.1 |
| | 28 | 79,767 | 42.8, 119.8 | 0.125 | 0.143 | 82.9, 87.0 |
| | 51 | 79,768 | 33.5, 105.5 | 0.118 | 0.136 | 84.5, 113.7 |

The median time to reserve about doubled in these runs, from 21.5 to 42.8. The host disturbed the later commit more, but that does not explain all of it:
the later commit's run that waited 28 s was slower than the earlier commit's run that waited 36 s.

### Runs made while the fixes were under way

`83aab9c` and `ca2e145` ran in the same way. The times of `sprint.json` follow the host's load too closely to be compared.

| | waited, s | `sprint.json`: steps a second | p50, p99 to reserve | workers' CPU | nodes' CPU | `lone.json`: p50, p99 |
|---|---|---|---|---|---|---|
| `83aab9c` | 6 | 79,805 | 12.4, 36.4 | 0.100 | 0.150 | 84.5, 88.6 |
| | 59 | 79,799 | 16.2, 46.1 | 0.100 | 0.150 | 84.5, 242 |
| | 235 | 80,696 | 230, 983 | 0.101 | 0.126 | 84.0, 88.6 |
| `ca2e145` | 17 | 79,795 | 17.9, 47.9 | 0.113 | 0.142 | 83.5, 88.1 |
| | 185 | 80,423 | 185, 606 | 0.115 | 0.129 | 84.5, 88.6 |
| | 645 | 42,201 | 14,352, 22,675 | 0.130 | 0.189 | 84.5, 89.6 |

These files ran once each at full size. The host took about a third of the machine from `peak.json` at `baae9e4`. That run fell four minutes behind, and worked off all its bookings once no more arrived.

| | commit | waited, s | steps a second | p50, p99 to reserve | longest gap |
|---|---|---|---|---|---|
| `peak.json`, in 618 s | `83aab9c` | 638 | 81,171 | 35, 124 | 188 |
| `peak.json`, in 676 s | `baae9e4` | 6,609 | 33,335 | 206,569, 251,658 | 42,541 |
| `overload.json`, in 84 s | `83aab9c` | 146 | 105,770 | 9,765, 21,103 | 4,692 |
| `overload.json`, in 109 s | `baae9e4` | 596 | 90,172 | 16,187, 40,108 | 3,433 |
| `failover.json` | `c1a2601` | 173 | 81,358 | 46, 383 | 1,227 |
| `gray.json` | `c1a2601` | 22 | 81,131 | 29, 229 | 1,161 |
| `storm.json` | `c1a2601` | 83 | 49,192 | 59, 21,103 | 22,240 |

## Plain workers, against the second baseline

These runs have plain workers and default settings. The baseline is `5441727`. One virtual machine with 32 AMD EPYC cores held the nodes, the workers and
the load, and ran the two commits in turn. Its host had other tenants: **stolen** is how many seconds the 32 cores together waited for the host.
The files were shortened, so these runs say nothing of millions of bookings in flight, or of long runs. Every audit passed.

### The peak, on loopback and in three zones

The new code is `14336ed`. In `peak.json` and `zones.json`, `signal_after_s` was cut to `[4.5, 27]`, `timeout_s` to `[27, 30]`, and the phases to 30 s of warm-up
and 20 s measured. The rate was unchanged, and every run carried 81,000 steps a second. `zones.json` ran with `--secure`, straight after `peak.json`,
and the stolen time is that of both together, which took 191 to 195 s. **No run was healthy.**

| file | code | run | time to reserve p50 | p99 | p99.9 | slowest step p99 | wake lag p99 | CPU: nodes | workers | stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| `peak.json` | baseline | 1 | 41.0 | 301.1 | 450.6 | 203.8 | 223.2 | 0.149 | 0.106 | 100 |
| | | 2 | 18.1 | 36.6 | 50.2 | 33.5 | 20.1 | 0.159 | 0.104 | 14 |
| | | 3 | 20.6 | 43.5 | 56.6 | 39.7 | 24.7 | 0.158 | 0.107 | 17 |
| | new | 1 | 17.0 | 46.6 | 63.5 | 46.1 | 28.7 | 0.151 | 0.103 | 16 |
| | | 2 | 24.2 | 65.0 | 86.0 | 66.6 | 42.5 | 0.149 | 0.106 | 62 |
| | | 3 | 14.3 | 42.5 | 59.7 | 38.1 | 24.6 | 0.156 | 0.103 | 7 |
| `zones.json` | baseline | 1 | 41.2 | 77.8 | 106.0 | 70.1 | 42.0 | 0.167 | 0.105 | 100 |
| | | 2 | 45.1 | 91.1 | 117.8 | 80.9 | 49.2 | 0.168 | 0.108 | 14 |
| | | 3 | 42.8 | 84.0 | 105.5 | 74.8 | 47.4 | 0.169 | 0.107 | 17 |
| | new | 1 | 27.0 | 52.2 | 68.6 | 58.9 | 31.4 | 0.160 | 0.102 | 16 |
| | | 2 | 34.8 | 86.0 | 116.2 | 88.6 | 54.5 | 0.159 | 0.105 | 62 |
| | | 3 | 25.2 | 48.6 | 60.9 | 53.8 | 29.2 | 0.162 | 0.101 | 7 |

| the new code's median over the baseline's | must reach | measured | |
|---|---|---|---|
| `zones.json`: p99; p50 | 0.5; 0.6 | 0.62; 0.63 | **missed** |
| `peak.json`: p99; p50 | 0.5, and healthy; 0.6 | 1.07, and not healthy; 0.83 | **missed** |
| `peak.json`: CPU of nodes and workers | 0.8 | 0.97 | **missed** |
| both: p99.9 over the same run's p99, at worst | 2.5 | 1.4 | met |

The leaders gave `apply` as the commonest cause of a [slow entry](../../docs/monitoring.md#slow-entries): for 7 to 31% of all entries in `peak.json`, and 35 to 66% in `zones.json`.

### Round trips, the gateway, a wave and gray failures

The new code is `8385ae6`. **Each figure here is from one run.** Stolen time was counted for each group of files that ran together:

| code | files | seconds | stolen |
|---|---|---|---|
| baseline | `lone.json` | 54 | 0.4 |
| new | `brownout.json`, `wave-leases.json`, `lone.json` | 307 | 46 |
| baseline | `brownout.json` | 165 | 623 |
| new | `gray.json`, `hot.json`, `lone.json` with `--one-connection` | 269 | 576 |
| baseline | `wave-leases.json` | 132 | 178 |

The host disturbed the last three groups heavily, so their times under load are no fair comparison. `wave-leases.json` ran whole. The phases of `lone.json` were cut to 5 and 10 s.
In `brownout.json` the first two phases were cut to 15 and 10 s and the last was left out; the gateway's outage and its slow phase kept their 15 s, with 20 s after each.

| what | must reach | baseline | new | |
|---|---|---|---|---|
| `lone.json`: p50, in round trips of 20 ms | 4.5 | 8.2 | 4.15 | met |
| the same, through one connection | 6.5 | | 6.2 | met |
| `brownout.json`: p99 to reserve, undisturbed | | 43 | 123 | |
| while the gateway is stopped | 1.5 times that | 297 | 150 | met, but against a poor undisturbed phase |
| while catching up | 2.5 times | 6,652 | 6,586 | **missed** |
| while the gateway is slow | 1.5 times | 47,710 | 3,654 | **missed** |
| while catching up again | 2.5 times | 49,545 | 336 | **missed** |
| wake lag p99 while the gateway is stopped; slow | 100 | 25,297; 40,894 | 156; 2,327 | **missed** |
| charges caught up | 20 s | | not within the 20 s | **missed** |
| `wave-leases.json`: 482,764 timers drained | 7 s | 25.1 s | 28.3 s | **missed** |
| p99 to reserve undisturbed; meanwhile | 2.5 times | 733; 173 | 41; 90 | met |
| the latest job lease in that wave | 100 | 24,167 | 187 | **missed** |
| 492,824 timers drained, after the arrivals ended | | 12.8 s | 11.1 s | |

Two files ran on the new code alone, and the stolen time leaves their targets **not shown to be met**.

- `gray.json` had 15 s of warm-up, 8 s undisturbed, and then one of its faults every 14 s, for 8 s each. The p99 to reserve was 1,466 ms before any fault, and no second of a fault was healthy.
  In the file's order, the faults had a p99 of 1,589, 1,655, 358, 279, 1,638, 1,696 and 815 ms. The slowest reservation took 3.2 s, where 2.5 s is the limit.
- `hot.json`, with the `network` of `zones.json`, 4 workers and measured phases of 12 s, was not healthy. Its p50 was 17.8 ms, and its p99 was 369 ms in the first measured phase and 37 ms in the second.

## Targets and results

These are from the Xeon, unless they say otherwise. [The EPYC](#on-the-epyc) is slower: with nearly the same code it was healthy
at 100,000 steps a second, and not at 120,000.

| what | must reach | aim | measured | |
|---|---|---|---|---|
| `peak.json`: steps/s, in flight | 80,000, 2 million | | 81,170, 2.09 million | met |
| **time to reserve, p99** | 50 ms | 15 ms | **18.6, 29.8, 16.6, 16.2 and, last, 15.7 ms** | met |
| p99.9; worst | 250 ms; 2 s | 50; 250 ms | 29, 272, 27, 22 and 22 ms; 56, 431, 49, 35 and 54 ms | **p99.9 missed in one run** |
| slowest kind of step, p99 | 25 ms | 8 ms | 16.4, 26.4, 15.4, 15.2 and 15.6 ms | **missed in one run** |
| wake lag, p99 | 100 ms | 20 ms | 9, 16, 8, 8 and 9 ms | aim met |
| node CPU | 0.15 s | 0.08 s | 0.147 and 0.146 s (0.155 to 0.172 on earlier code) | met, narrowly |
| worker CPU | 0.08 s | 0.04 s | 0.046 to 0.050 s | met |
| memory of a node | 2 GiB | 1 GiB | 855 to 929 MB | aim met |
| highest healthy rate, steps/s | 120,000 | 250,000 | 140,000 in three runs of three; 160,000 in three of four | met |
| time to reserve p50 at 100 bookings/s | 5 ms | 2 ms | 2.1 and 2.8 ms | met |
| `hot.json` is healthy; its worst second leg | yes; 1 s | at 5,000 a second | yes, and at 5,000; 29 and 35 ms | aim met |
| gap after a leader is killed; paused or cut off | 1 s; 2 s | 0.3 s; 1 s | 0.03 to 0.08 s, and up to 0.12 for a power loss; 0.69 to 0.75 s | aim met |
| gap when a follower fails or a node returns | 250 ms | none | 11 to 49 ms | met |
| healthy again after a node fault | 8 s | 3 s | 0 to 5 s, [with stray seconds later](#failover) | met, but for those |
| 500,000 timers drained; time to reserve p99 meanwhile | 15 s; 250 ms | 5 s; 50 ms | 7.2 and 8.4 s; 83 and 70 ms | met |
| the outage's timers and leases drained | 25 s | 10 s | 16 s | met |
| offered twice the highest rate for 10 s | 90% commits; healthy 10 s after | | 147%; 6 s | met |
| a follower catching up by snapshot at peak: step p99 | 50 ms | healthy | 22 ms | aim met |
| `soak.json`: memory and disk level off; p99 and CPU within 20% | yes | | [on shared hosts](#an-hour-with-retention), one partition: both level off; CPU +35, +10 and +1%; p99 +38, +38 and +16% | **p99 missed in two runs, CPU in one** |
| bytes written for each payload byte, on each replica | 4 | 2.5 | 2.7, and 3.1 in a longer run, on the EPYC | met |
| healthy rate over the best workflow peer's | 7 times | 15 times | 7.6 times its best run | met |
| CPU for a step, against that peer's | 1/5 | 1/10 | 1/9.4 at that rate; 1/6 on `peak.json` | met |
| faster than JetStream on each primitive | yes | | 2.8, 4.9 and 30 times, on the EPYC | met |

For a cluster that changes its shape:

| what | target | measured | |
|---|---|---|---|
| [a split at the peak rate](#a-split-at-peak) | a pause under 1 s, no error | 0.29 and 0.38 s, with 366,000 in flight | met |
| [a rolling restart at the peak rate](#a-rolling-restart) | no gap above 250 ms | 17 ms, with up to 194,000 in flight | met |
| [999 nodes](#999-nodes): ready; idle | 2 min; 60 MiB and 4 cores | 7 s; 52 MiB and 1.9 cores. With two idle workers, on the EPYC: 2.2 to 2.9 cores, 40 MiB at the median and 58 to 69 at most | met, but for **the busiest node's memory** with workers |
| 100 of their leaders are killed | all serve within 10 s | 0.4 s | met |
| [`peak.json` on separate machines](#on-separate-machines): time to reserve p99 | 75 ms | 70.7 ms | met |
| the same, while a leader's machine loses power | 75 ms | 83 and 126 ms | **missed** |
| 4 times the groups | 3 times the bookings | 3 times the peak, but twice what 5 groups carry at a like latency | **met in part** |

## On the Xeon

A virtual machine with 32 Intel Xeon cores, 125 GiB of memory, one ext4 disk without a journal, and Go 1.26.8. It held all 15 nodes (5
partitions of 3 replicas), the workers and the load, with default settings and an fsync on a majority before each
acknowledgment. Nodes that share a machine share its cores, which is 3 threads each here. No build or test ran beside a measurement, but files
were now and then packed and copied to other machines. **Every audit passed.**

```sh
make build
bin/tidewell bench workloads/peak.json --json peak.json
bin/tidewell bench workloads/sprint.json --rate 28000 --json sprint.json    # bookings a second
bin/tidewell plot seconds peak.json -o peak.svg
```

### The peak, and a busy key

| run | commit | steps/s | time to reserve p50 | p99 | p99.9 | worst | slowest step p99 | wake lag p99 | CPU: nodes | workers | node MB | healthy |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `peak.json`, being profiled | `30e4a22` | 81,177 | 10.2 | 18.6 | 28.7 | 56 | 16.4 | 9.0 | 0.172 | 0.050 | 855 | yes |
| `peak.json` | `52ad004` | 81,177 | 10.6 | 29.8 | 272 | 431 | 26.4 | 16.0 | 0.155 | 0.047 | 924 | no |
| `peak.json` | `52ad004` | 81,173 | 10.1 | 16.6 | 26.5 | 49 | 15.4 | 8.0 | 0.156 | 0.046 | 918 | yes |
| `peak.json` | `d2e01ad` | 81,176 | 10.2 | 16.2 | 22.4 | 35 | 15.2 | 8.4 | 0.147 | 0.047 | 908 | yes |
| `peak.json` | `c6c7b56` | 81,176 | 8.8 | 15.7 | 22.0 | 54 | 15.6 | 8.5 | 0.146 | 0.048 | 929 | yes |
| `snapshot.json` | `a68c9f1` | 81,164 | 11.4 | 24.7 | 46 | 91 | 22.1 | 12.0 | 0.172 | 0.049 | 1,020 | yes |
| `hot.json` | `52ad004` | 41,385 | 7.4 | 12.4 | 19.1 | 35 | 12.5 | 6.0 | 0.233 | 0.069 | 419 | yes |
| `hot.json` with `"truck_skew": 1.85` | `52ad004` | 41,385 | 9.9 | 16.6 | 26.4 | 37 | 14.7 | 7.7 | 0.264 | 0.070 | 481 | yes |

The first run is from before the nodes had huge pages and clients gathered longer. With that skew, `hot.json`'s first truck is
wanted about 5,000 times a second. In `snapshot.json` a follower is wiped with 2 million bookings in flight. It caught up in 28 s.

**The tail is a few bad seconds.** In most seconds the p99 is about 17 ms. The second run had one in which it was 352, and a partition
acknowledged nothing for 145 ms; the first had four above 100, in its unmeasured phase. The generator, a process of its own, ran late in
most such seconds, so they may be the machine's. We have not found the cause.

**Where the nodes' CPU goes**, in the first run: `Apply` 35%, system calls on sockets 15%, Go's scheduler 11%, flushes and compactions
13%, log writes 3%. The rest is mostly decoding, the gateway and the collector. About half is paid for each entry and each wake-up, and not for each step,
which is why a step costs 0.097 at 140,000 a second. [commit-cycle.md](../design/commit-cycle.md) has what was tried. Entries further
apart would cost less, but would lengthen the time to reserve, which matters more.

### Fewer wake-ups

`tidewell bench` on `peak.json` cut to phases of 8 and 7 s, with waits of 2 to 6 s, which is too short for compactions. The runs took turns.
*After* is `7ba2627` with the one line of `4efdb02`; its first run also had two changes to background writes that were dropped.

| commit | time to reserve p50 | p99 | p99.9 | CPU: nodes | workers |
|---|---|---|---|---|---|
| `77066f5` | 9.9, 9.9, 10.2 | 16.4, 17.0, 24.8 | 24, 26, 50 | 0.147, 0.145, 0.150 | 0.046, 0.048, 0.049 |
| after | 8.2, 9.2, 9.2 | 13.4, 14.9, 14.9 | 23, 21, 25 | 0.127, 0.134, 0.132 | 0.044, 0.047, 0.048 |

### What security, limits and monitoring cost

`sprint.json`, at 80,000 steps a second, in turns. *Before* is `fdff321`, which has none of them. *After* is `c6c7b56` in the first three runs and `ad05ee6` in the
last two. It also has [some gains](../design/reserving-sooner.md), which are why its median is lower.

| | time to reserve p50 | p99 | p99.9 | CPU: nodes | workers |
|---|---|---|---|---|---|
| before | 9.5, 9.9, 9.1, 9.9, 8.4 | 13.8, 14.3, 13.0, 14.2, 12.9 | 19, 20, 16, 19, 36 | 0.126, 0.129, 0.124, 0.129, 0.120 | 0.045, 0.046, 0.045, 0.047, 0.044 |
| after | 8.3, 8.4, 7.8, 7.9, 8.0 | 15.6, 18.6, 13.4, 12.7, 13.3 | 90, 48, 41, 16, 17 | 0.129, 0.132, 0.125, 0.127, 0.128 | 0.046, 0.047, 0.044, 0.045, 0.046 |
| after, with TLS and tokens (`--secure`) | 8.3, 9.8, 8.5 | 13.3, 15.4, 13.5 | 17, 21, 19 | 0.133, 0.142, 0.134 | 0.046, 0.050, 0.047 |

By the medians, the nodes' CPU is 2% higher and the p99 no higher; by the means, the p99 is 8% higher. TLS and tokens add 3 to 8% to the nodes' CPU in each round. They were not
run on `peak.json`. One or two slow seconds make the high figures: three runs of the new code's eight had them, and one of the old code's five.

Before those gains, on the EPYC, four rounds of `fdff321` against `cc65443` had p99s of 32.8, 26.4, 24.3 and 23.9 against 29.8, 27.5, 26.1 and 25.3, and the nodes' CPU was 3 to 4% higher in the last three.

### `sprint.json`, by load

The first column is `--rate`.

| run | commit | steps/s | time to reserve p50 | p99 | p99.9 | worst | slowest step p99 | wake lag p99 | CPU: nodes | workers | node MB | healthy |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 100 | `52ad004` | 488 | 2.1 | 3.1 | 3.8 | 4.3 | 3.9 | 2.6 | 3.348 | 0.426 | 247 | yes |
| 100 | `c18fcee` | 488 | 2.8 | 3.9 | 4.7 | 4.8 | 5.0 | 3.4 | 3.977 | 0.556 | 234 | yes |
| 4,000 | `52ad004` | 20,026 | 6.2 | 10.4 | 31 | 39 | 9.2 | 5.4 | 0.359 | 0.103 | 348 | yes |
| 16,000 | `52ad004` | 79,822 | 8.3 | 13.3 | 16.9 | 24.4 | 11.4 | 6.7 | 0.124 | 0.042 | 436 | yes |
| 24,000 | `26d4f0e` | 119,828 | 12.1 | 22.5 | 29.3 | 38 | 17.5 | 11.4 | 0.108 | 0.039 | 456 | yes |
| 24,000 | `52ad004` | 119,826 | 11.5 | 20.6 | 33 | 57 | 16.5 | 10.6 | 0.105 | 0.036 | 463 | yes |
| 28,000 | `52ad004` | 139,964 | 12.6 | 25.0 | 35 | 63 | 19.7 | 13.2 | 0.097 | 0.034 | 461 | yes |
| 28,000 | `52ad004` | 139,957 | 12.7 | 24.2 | 32 | 51 | 19.1 | 12.9 | 0.097 | 0.034 | 472 | yes |
| 28,000 | `52ad004` | 139,976 | 11.6 | 22.9 | 48 | 79 | 17.2 | 12.1 | 0.091 | 0.032 | 469 | yes |
| 28,000 | `c18fcee` | 139,949 | 12.5 | 22.8 | 30 | 56 | 18.4 | 12.2 | 0.095 | 0.036 | 478 | yes |
| 32,000 | `26d4f0e` | 160,059 | 14.5 | 29.6 | 39 | 61 | 22.1 | 16.5 | 0.089 | 0.032 | 494 | yes |
| 32,000 | `52ad004` | 160,074 | 13.6 | 27.3 | 37 | 66 | 20.6 | 14.1 | 0.085 | 0.034 | 488 | yes |
| 32,000 | `52ad004` | 160,092 | 14.5 | 35 | 59 | 95 | 24.1 | 23.0 | 0.087 | 0.035 | 490 | yes |
| 32,000 | `52ad004` | 160,138 | 17.2 | 38 | 58 | 99 | 27.3 | 22.3 | 0.088 | 0.036 | 495 | no |
| 36,000 | `52ad004` | 180,135 | 18.2 | 35 | 46 | 74 | 27.5 | 19.3 | 0.082 | 0.033 | 506 | no |
| 40,000 | `52ad004` | 199,915 | 29.3 | 75 | 104 | 166 | 55 | 55 | 0.076 | 0.032 | 536 | no |

![Latency and CPU against the load](plots/load.svg)

The two runs at 100 were hours apart. Taking turns on the EPYC, for 12 s each, `52ad004` had a p50 of 3.7, 3.3 and 3.8, and `fdff321` of 3.7, 3.8 and 3.7.

`overload.json` at `52ad004` offers 320,000 steps a second for 10 s, and then 80,000. Meanwhile 234,900 a second committed, and time to reserve
had a p99 of 4.2 s. It was healthy 6 s after, and had two unhealthy seconds later. Nothing is dropped, so a longer overload takes longer to work off.

### Failover

`failover.json` at `a68c9f1`, one run, on nodes whose disks and sockets can be made to fail, which are slower. Over the whole of it, time to reserve
had a p99 of 41 ms and a worst case of 2.6 s, which belongs to the killed worker's runs.

*Healthy* is the first of two healthy seconds in a row. *Settled* is after the last unhealthy second before the next event. They differ
because a second in which one kind of step has a p99 above 25 ms also comes now and then without any fault.

| second | event | gap | healthy after, s | settled after, s | unhealthy seconds | time to reserve p99 |
|---|---|---|---|---|---|---|
| 45 | the leader is killed | 31 | 1 | 1 | 1 of 10 | 19 |
| 55 | it returns | 11 | 0 | 0 | 0 of 14 | 20 |
| 70 | the leader is paused | 743 | 2 | 8 | 3 of 8 | 827 |
| 78 | it returns | 20 | 4 | 4 | 4 of 11 | 39 |
| 90 | the leader is cut off | 752 | 4 | 4 | 3 of 8 | 561 |
| 98 | it returns | 15 | 0 | 4 | 1 of 11 | 23 |
| 110 | a worker is killed | 13 | 0 | 0 | 0 of 5 | 20 |
| 115 | it returns | 10 | 0 | 9 | 1 of 14 | 23 |
| 130 | all five leaders lose power | 74 | 2 | 5 | 3 of 5 | 47 |
| 135 | they return | 39 | 4 | 8 | 5 of 24 | 32 |
| 160 | a follower is wiped | 15 | 1 | 1 | 1 of 5 | 41 |
| 165 | it returns | 16 | 0 | 41 | 4 of 45 | 23 |
| 300 of `snapshot.json` | a follower is wiped | 20 | 1 | 1 | 1 of 5 | 45 |
| 305 | it returns | 19 | 5 | 44 | 7 of 55 | 23 |

![The seconds around each fault](plots/failover.svg)

A second run, at `da035d5`, had gaps of 81 ms (kill), 739 (pause), 742 (cut) and 120 (power loss), and of at most 29 when a node returned. It was healthy within 3 s of each
event, and settled within 5 s of all but the last return, which took 27. Its p99 over the whole was 23 ms.

A third, at `ad05ee6`, had gaps of 74 ms (kill), 690 (pause), 713 (cut) and 122 (power loss), and of at most 49 when a node returned. It was healthy within 5 s of each event,
and settled within 11 s. Its p99 over the whole was 28 ms.

### Storms

`storm.json` at `a68c9f1`, one run. All nodes are down from second 110 to 130, and the waves of second 120 are counted from 130.

| second | wave | drained after, s | time to reserve meanwhile: p50 | p99 | worst |
|---|---|---|---|---|---|
| 60 | 507,495 timers | 7.2 | 17 | 83 | 201 |
| 120 | 610,672 timers | 14.0 | 317 | 5,800 | 9,572 |
| 120 | 500,000 leases | 16.0 | 255 | 5,734 | 9,572 |

![The seconds around both storms](plots/storm.svg)

A second run, at `ad05ee6`, drained the first wave in 8.4 s, with a p99 of 70 ms meanwhile. After the outage its timers took 15.3 s and its leases 16.4 s, with a p99 of 7.6 s.

### A split at peak

`bin/tidewell bench workloads/split.json` at `40afe73`, one run: 81,000 steps a second, with 366,000 bookings in flight. The target is a pause of under a second and no error. The audit passed,
so no request failed. A partition's gap counts both of its halves together, so the worst time to reserve is the better measure of the pause.

| second | event | time to reserve over the next 20 s: p99 | worst | unhealthy seconds |
|---|---|---|---|---|
| 45 | the busiest partition is split | 20 | 291 | 1 |
| 75 | and its lower half again | 28 | 382 | 4 |

### Moves under load

One run each, with the [commands](../../docs/operations.md) given by hand while `tidewell bench` ran, and waits of a few seconds in place of the default
minutes. Both audits passed. The first, at `a7de11b`, had 81,000 steps a second with 160,000 bookings in flight on 15 nodes and 3 spare ones, so a partition
held 200 MiB at most. Over its 58 measured seconds, time to reserve had a p99 of 17.4 ms, and the longest gap was 29 ms.

| event | took, s | the worst second's time to reserve p99 |
|---|---|---|
| `drain` of a leader's node | 2.5 | 20 |
| `remove` of a follower's node, which also had a replica of the directory | 4.1 | 34 |
| a killed leader's node is replaced, counted from when it is marked lost | 4.8 | 23 |

The second, at `5c3d472`, gave one partition on 6 nodes 32,000 steps a second, about all that it can carry. It split by itself, and three
moves parted the halves, all within 15 s. Time to reserve had a p99 of 291 ms in the second of the split, at most 58 ms in those of the moves, and 12 to 19 ms
afterwards. Before the split it had two seconds above 300 ms.

### A rolling restart

`bin/tidewell bench workloads/rolling.json` restarts all 15 nodes in turn at 81,000 steps a second: SIGTERM, half a second down, and a wait
as in `keelson cluster wait`. The target is no gap above 250 ms. Both runs passed their audit. The first had shorter waits than
the file now has, and neither had the 2 million bookings of `peak.json`.

| code | in flight | all restarted in | longest gap | time to reserve meanwhile: p99; worst | a node stops in | and catches up in |
|---|---|---|---|---|---|---|
| `f955b4f`, with the hand-over | 62,000 | 28 s | 17 ms | 20; 55 ms | 0.01 to 0.29 s | 0.7 to 2.1 s |
| `b6a2c63`, but for unrelated commits | 194,000 | 28 s | 17 ms | 20; 259 ms | 0.01 to 0.70 s | 0.7 to 2.3 s |

Why a booking took 259 ms while its partition had no such gap is not known.

### 999 nodes

`tidewell scale` runs `keelson dev --nodes 999 --partitions 333`, and all that follows. This is one run, of `72029f2` before it was rebased, with nothing else on the machine.
Idle figures are over 10 s, after 25 s of quiet, and include the controller. [The journal](../design/idle-groups.md) has the three earlier runs, which missed on memory.

| | aim | measured |
|---|---|---|
| ready | 2 min | 7.4 s |
| idle, before any use: cores | under 4 | 1.84 |
| a node's RSS, median and most | 60 MiB | 31.4 and 48.9 (PSS 10.4 and 27.3) |
| keys, streams, queues and workflows in every partition, through one connection | | 2.6 s |
| 2,026 bookings in 10 s | the audit passes | it did; time to reserve p50 4.4 ms, p99 117 |
| idle again: cores | under 4 | 1.82 |
| a node's RSS, median and most | 60 MiB | 34.1 and 49.8 (PSS 12.7 and 28.1) |
| 100 leaders are killed, while every partition is written to | all serve within 10 s | 0.39 s, and nothing was lost |

Again at `c18fcee`: ready in 6.2 s, idle at 1.80 and 1.91 cores and at most 51.6 MiB, and all served 0.41 s after the kills.

**With idle workers**, on the EPYC, by `tidewell scale --bookings 1s --kill 10 --settle 15s`. Before is `8d82f85` and after is `bd4459d`, each before it was rebased. In the latter, [idle leases doze](../design/idle-workers.md).

| cores of the nodes, out of 8 | with no worker | with them: before | after |
|---|---|---|---|
| 999 nodes, 2 workers; three runs each, in turn | 1.75 to 2.24 | 6.90, 6.61, 6.14 | 2.41, 2.91, 2.64 |
| `--nodes 333 --workers 20`; one run each | 1.24 and 1.57 | 6.02 | 2.59 |

In six of these eight runs a node held about 165 MiB from the start, because [the runtime had cleared its ballast](../design/idle-groups.md#a-ballast-that-was-cleared).
Three runs each, in turn, without and with `f509771`. Fault tests shared the machine with the third pair by mistake, and its second run timed out after these readings.

| the largest node's RSS, MiB | without | with |
|---|---|---|
| before any use | 165, 164, 164 | 54, 54, 58 |
| after use, with two idle workers | 167, 166, 166 | **63**, 58, **69** |

The median node had 36 to 40 MiB, of which 12 to 15 were its own. So the busiest of the 999 **missed the aim** in two runs.

### Workflow peers

The booking of `sprint.json` on DBOS Go 1.9.0 (PostgreSQL 15 with two standbys) and on Restate 1.7.12 (3 nodes, 12 partitions), with fsync
on. They reserve with a guarded update or a serial handler, which is easier than a swap. There were three rounds, each of Keelson at
160,000 steps a second (the last three such rows above), DBOS at two rates, and Restate. A peer's run measured 10 s after 5 s of warm-up, and passed its audit.
Their harnesses, and JetStream's, are not in this repository.

| | offered steps/s | done | kept up | time to reserve p50 | p99 | CPU: servers | workers |
|---|---|---|---|---|---|---|---|
| DBOS | 16,000 | 15,859 | yes | 56 | 138 | 0.98 | 0.41 |
| DBOS | 16,000 | 15,945 | yes | 63 | 123 | 0.97 | 0.40 |
| DBOS | 16,000 | 15,900 | yes | 120 | 212 | 0.96 | 0.41 |
| DBOS | 19,000 | 18,450 | yes | 226 | 597 | 0.87 | 0.37 |
| DBOS | 19,000 | 17,338 | no | 551 | 1,115 | 0.88 | 0.38 |
| DBOS | 19,000 | 16,616 | no | 834 | 1,415 | 0.89 | 0.39 |
| Restate | 7,000 | 7,074 | yes | 54 | 170 | 1.88 | 0.65 |
| Restate | 7,000 | 7,074 | yes | 69 | 197 | 1.85 | 0.66 |
| Restate | 7,000 | 7,088 | yes | 44 | 156 | 1.97 | 0.67 |

The ratios at the top set DBOS's best run against Keelson at 140,000, which ran a few minutes later. Restate was not tried at a higher rate here.

## On separate machines

Each node had a virtual machine of its own with 4 EPYC cores, and the load had four or eight more, of 8 cores. Their network is a tunnel that costs CPU, and
their hosts had other tenants, which took up to a quarter of some machines' time. The round trip was set to 2 ms; under load it measured 1.6 to 3.4. Clocks were kept
within about 0.3 ms. One run each, with `tidewell bench --addr --listen`.

**`peak.json` on 15 nodes.** The target for time to reserve is a p99 of 75 ms. All three did 81,170 steps a second with 2.09 million in flight, and passed the audit. In the last two,
a leader's machine fell silent and lost its power for 15 s of the 120 that were measured.

| | commit | time to reserve p50 | p99 | p99.9 | worst | longest gap | |
|---|---|---|---|---|---|---|---|
| no fault | `5c3d472` | 38 | 70.7 | 93 | 168 | 22 | met |
| a leader loses power | `cc4b207` | 38 | 83 | 733 | 1,196 | 848 | **missed** |
| the same, with 0.25 ms added each way in place of the set round trip | `6f87918` | 47 | 126 | 848 | 1,423 | 990 | **missed** |

The third was meant to have a shorter round trip, but under load it measured 1.7 to 3.2 ms. We do not know why it was slower. On this path a
reservation takes about eight round trips, three of them between a gateway and the leader, so the network is most of the time. Clients that connect to each leader would save those
three. These runs are from before [direct links](../design/direct-links.md), which do that.

**Four times the groups, through one queue.** `peak.json` with waits of 3 to 20 s, 30 s measured, and a payment gateway that answers in 1 to 5 ms. With the usual
20 to 200 ms, two runs at 48,000 ended when that gateway ran out of files.

| groups | commit | bookings/s | workers | steps/s | time to reserve p50 | p99 | worst | audit |
|---|---|---|---|---|---|---|---|---|
| 5 | `cc4b207` | 16,000 | 4 | 81,193 | 38 | 65 | 126 | ok |
| 5 | `cc4b207` | 24,000 | 4 | 121,938 | 49 | 103 | 248 | ok |
| 20 | `cc4b207` | 48,000 | 12 | 243,672 | 44 | 122 | 239 | ok |
| 20 | `6f87918` | 72,000 | 18 | 316,000, then about 60,000 | | | | stopped |

So 20 groups carry three times the peak, at about twice its p99. **That is only twice what 5 groups carry at a like latency.** The try for three times that kept up for 20 s, with
a p99 near 285 ms. Then the payment gateway reached its 16,000 connections, and the run collapsed, with the busiest nodes at about half of their cores.

### In three zones, with plain workers

The second baseline (`5441727`) and `0103aaa` ran in turn on 21 EPYC virtual machines: 15 nodes of 4 cores, 4 plain workers of 6, and 8 cores each for the generator and the payment gateway. There was no TLS. A round trip took
about 1.3 ms, within a zone as between zones, so preferring what is near gained nothing. The file was `peak.json` at its full rate, with signals after 3 to 18 s, timers of 18 to 20 s, 25 s of warm-up and 45 s measured.
That leaves 211,000 bookings in flight, and not 2 million. Every audit passed, the generator's p99 lag was at most 3.1 ms, and no run was healthy.

| time to reserve | p50 | p99 | p99.9 |
|---|---|---|---|
| the baseline | 35.3, 31.5, 34.8, 34.1 | 85.5, 72.2, 76.3, 81.9 | 111, 123, 106, 111 |
| `0103aaa` | 15.4, 15.6, 15.6, 18.4 | 68.1, 42.8, 50.7, 56.1 | 88, 57, 76, 113 |

The median p50 is 0.45 times the baseline's. The median p99 is 0.67 times, which **misses** the target of 0.6. The hosts withheld up to 32% of single machines' time, and the p99 rose with what the leaders' machines lost:
it was 43 ms at 2%, and 68 at 18%. In an earlier trial of `f4d4c7f` they lost 23%, and its p99 of 92 ms was worse than the baseline's 67.

## The TypeScript SDK

One Node 20.20 process runs [the booking](../../sdk/typescript/examples/tidewell/booking.ts). An 8-core virtual EPYC on a shared host also held three nodes,
the load and the gateway. The second baseline and `2b3e6d0` ran in turn, each with its own nodes, and each run's rate was raised after a healthy run and lowered after another. There were seven runs, one at each rate. **Every audit passed.**

```sh
make build typescript
bin/tidewell bench workloads/sprint.json --nodes 3 --partitions 1 --workers 1 --rate 5400 \
    --worker-command "node sdk/typescript/dist/test/bench-worker.js"
```

| | healthy, at bookings a second | not healthy | highest healthy steps/s | time to reserve there: p50, p99 | worker CPU |
|---|---|---|---|---|---|
| second baseline | 3,000, 3,300, 3,600 | 4,000 | 18,006 | 9.9, 28 | 0.060 to 0.063 |
| `2b3e6d0` | 5,100, 5,400 | 6,000 | **27,002** | 4.3, 13 | 0.038 to 0.039 |

The worker's CPU includes its HTTP calls to the gateway, and its reports to the audit. The host's speed varied: earlier in that hour, the baseline was not healthy at 1,300 bookings a second.

A lone booking takes as many round trips as with Go's workers. This is the p50 of `lone.json`, whose round trip is 20 ms, from one run each on that machine:

| ms | TypeScript, second baseline | TypeScript | Go |
|---|---|---|---|
| as it is | 164 | 85 | 83 |
| `--one-connection` | | 124 | 123 |
| 20 ms between zones, and the generator outside the leader's | | 53 | 52 |

[The journal](../design/typescript-speed.md) says what was changed.

## Many partitions

**A cluster that grows with its load.** Each partition gets one booking a second, one node (three at least), and a fifth of a worker. On the EPYC, at `4d8ba23`, three rounds in turn.
*Before* is that commit with [three changes](../design/many-partitions.md) taken out: workers that share out partitions, renewals at a partition's own moment, and links that rest.

```sh
bin/tidewell bench workloads/spread.json --partitions 100 --nodes 100 --workers 20 --rate 100 --json 100.json
bin/tidewell plot partitions 1.json 5.json 20.json 100.json 333.json --before old-100.json,old-333.json -o partitions.svg
```

| partitions | time to reserve p99: before | after | node CPU: before | after |
|---|---|---|---|---|
| 1 | 4.6, 4.3, 3.5 | 4.2, 3.6, 3.6 | 22.7, 22.3, 18.2 | 21.3, 20.8, 18.7 |
| 5 | 7.0, 4.9, 7.3 | 6.1, 5.9, 4.3 | 13.9, 13.8, 12.2 | 13.6, 12.5, 11.9 |
| 20 | 8.3, 6.3, 6.3 | 5.3, 4.8, 4.5 | 14.0, 13.4, 12.4 | 13.2, 11.9, 11.2 |
| 100 | 161, 120, 97 | 6.5, 7.0, 5.9 | 24.6, 24.5, 22.2 | 13.4, 14.0, 13.4 |
| 333 | 2,867, out of time, 2,277 | 33, 1,139, 1,212 | 15.2, none, 15.3 | 13.9, 15.0, 14.9 |
| `sprint.json` as it is, on 5 | 33.0, 27.4, 24.4 | 26.4, 25.9, 24.4 | 0.146, 0.142, 0.134 | 0.141, 0.138, 0.135 |

![Latency and CPU against the partitions](plots/partitions.svg)

At so light a load a step is dear, since it pays for whole entries and for keeping its group awake. **With 333 partitions that fills this machine**, even after the changes,
and a full machine cannot show more CPU. On the Xeon, one such run had a p99 of 7.8 and cost 10.8; one with 999 nodes filled that too, at 754 and 15.4. The three smallest ran side by side, and have only 12, 72 and 358 samples.
The first two rounds of *before* waited 255 and 270 s for their host, and the rest 13 or less. Every run that has figures passed its audit.

**A fixed load, spread thinner**, on the Xeon at about that commit: `sprint.json` cut to 4 and 7 s, with 50,000 trucks, 15 nodes and 4 workers. One run each.

| partitions | 1 | 5 | 20 | 100 | 333 |
|---|---|---|---|---|---|
| 4,000 bookings a second: p99 | 11.4 | 10.8 | 49 | 120 | 485 |
| node CPU | 0.10 | 0.30 | 0.79 | 1.00 | 1.05 |
| 16,000 a second: p99 | | 13.1 | 30 | | |
| node CPU | | 0.11 | 0.22 | | |

![The same at a fixed load](plots/partitions-fixed-load.svg)

So more partitions than the load needs cost dearly: batches shrink until each command has its own entry, and the machine is full.

## An hour with retention

### One partition on each machine

This is `soak.json` with a fifth of its rate, shippers, trucks, readers and stale reads, and one worker, run with `--nodes 3 --partitions 1`. Each hour had an EPYC
machine of 8 cores, on a host with other tenants. Every audit of 11.5 million bookings passed. Each cell has seconds 600 to 1,200, and then 3,000 to 3,600.

| commit | time to reserve p50 | p99 | CPU: nodes | node MB | largest folder, MB | a fixed loop, ms | stolen time, % |
|---|---|---|---|---|---|---|---|
| `3e43bb7` | 12.6, 13.1 | 29.6, 31.1 (+5%) | 0.192, 0.198 | 1,010, 1,014 | 2,417, 2,436 | 3.32, 3.41 | 0.1, 0.1 |
| `3e43bb7` | 12.3, 15.2 | 28.8, 37.9 (**+32%**) | 0.199, 0.206 | 1,004, 1,016 | 2,318, 2,366 | 3.59, 3.90 | 0.1, 0.3 |
| about `79b1584` | 6.7, 10.5 | 14.3, 19.7 (**+38%**) | 0.127, 0.171 | 1,010, 1,014 | 2,279, 2,267 | 2.06, 2.85 | 0.1, 0.7 |
| about `79b1584` | 11.1, 13.4 | 21.2, 29.3 (**+38%**) | 0.184, 0.203 | 1,001, 1,027 | 2,364, 2,342 | 3.45, 3.75 | 0.1, 0.1 |
| about `79b1584` | 16.5, 20.6 | 60, 70 (+16%) | 0.199, 0.201 | 1,043, 1,043 | 2,284, 2,263 | 3.58, 3.45 | 4.2, 6.2 |

The last was not healthy. The nodes' CPU follows the fixed loop, which only the host can slow. We think that the p99 does too, but
[have not shown it](../design/heavy-reads.md#age-or-the-host). The plot is of the fourth.

![Memory, disk and CPU of one partition over the hour](plots/soak-one-partition.svg)

### An operator at peak

On a 32-core EPYC, at 16,000 bookings a second with waits of up to 3 s. Each pair is the p99 of time to reserve over 12 s, and then over 12 s that began with
`keelson workflow ls --limit 0 --before 12s --json`. The old code listed its 320,000 runs within that time, and the new code 232,000 to 250,000 of them.

| commit | first run | second | third |
|---|---|---|---|
| `7ba2627`, whole pages | 34.3, 54.8 (wait 107) | 27.4, 46.3 | 25.3, 37.4 |
| `c75e116`, [slices](../design/heavy-reads.md) | 27.1, 34.6 | 27.6, 31.2 | 30.1, 33.8 |

It is starker with one partition, whose pages are larger, and the SDK as the reader. Readers took turns of 2 s, on two machines of 8 cores. These are medians of 40 seconds' p99s.
With the old code, the backlog from listing runs spilled into the next turn.

| commit | nobody reads | listing runs | scanning keys | reading old records |
|---|---|---|---|---|
| `3e43bb7` | 36.6, 20.4 | 338, 317 | 65, 34 | 49, 28 |
| about `c75e116` | 14.8, 17.3 | 16.4, 21.8 | 16.1, 19.3 | 18.2, 20.2 |

### Four minutes at the full rate

On a 32-core EPYC, with a retention of 90 s and waits of up to 26 s. Every audit passed. Each cell has seconds 130 to 170, 170 to 210, and 210 to 250.
Both commits rise alike, probably because the store had not settled by second 130.

| commit | time to reserve p99 | CPU: nodes | wait |
|---|---|---|---|
| `7ba2627` | 207, 213, 82 | 0.193, 0.211, 0.205 | 538 |
| `c75e116` | 37, 50, 60 | 0.187, 0.208, 0.202 | 8 |
| `7ba2627` | 36, 47, 54 | 0.187, 0.208, 0.203 | 6 |
| `c75e116` | 50, 68, 68 | 0.195, 0.216, 0.209 | 62 |
| `7ba2627` | 42, 56, 56 | 0.196, 0.213, 0.206 | 19 |
| `c75e116` | 35, 46, 47 | 0.188, 0.208, 0.202 | 7 |

### The whole file, on separate machines

`soak.json` ran once, at `6f0032d`, and not on the Xeon: the 15 nodes were on five EPYC machines of 8 cores, about 1 ms apart, and the load on
three more. The audit of 57.6 million bookings passed. No second was healthy there, even at the start.

| seconds | steps/s | time to reserve p50 | p99 | CPU: nodes | node MB | largest folder, MB | stolen time on the worst machine |
|---|---|---|---|---|---|---|---|
| 600 to 1,200 | 81,164 | 44 | 145 | 0.212 | 953 | 2,402 | 3.4% |
| 1,200 to 3,000 | 81,170 | 42 | 145 | 0.202 | 940 | 2,441 | 3.5% |
| 3,000 to 3,600 | 81,146 | 45 | 213 | 0.209 | 944 | 2,412 | 6.5% |

The last phase's p99 is 46% above the first's. Its host was crowded for six minutes, and afterwards latency was back where it began. Apart from that,
218 of the 236 worst seconds came while the audit listed runs in pages of 1,000, which at that commit held up the leader.
[disk-cost.md](../design/disk-cost.md) has more.

![Memory and disk over the hour](plots/soak.svg)

## On the EPYC

Virtual machines with 32 AMD EPYC cores, set up like the Xeon, and a fresh one for each series. Nothing else ran in them, but their hosts had other tenants.
**Wait** is the seconds for which the 32 cores, added together, waited for the host during a run. A run above 100 is marked † as
disturbed. Rows are in the order in which they ran. The [baseline](../design/baseline.md) cannot drain the full rate, so it is compared at a quarter.

### Against the `baseline` tag

```sh
bin/tidewell bench workloads/sprint.json --rate 4000 --json result.json
```

Every audit passed. Every run did 20,020 to 20,028 steps a second.

| commit | time to reserve p50 | p99 | p99.9 | worst | slowest step p99 | wake lag p99 | CPU: nodes | workers | healthy | wait |
|---|---|---|---|---|---|---|---|---|---|---|
| `baseline` | 10.4 | 22 | 39 | 80 | 21 | 10.4 | 0.697 | 0.220 | yes | 12 |
| `a8409f6` | 8.8 | 15.1 | 23 | 36 | 12.4 | 8.1 | 0.442 | 0.125 | yes | 4 |
| `baseline` | 13.2 | 25 | 49 | 190 | 24.8 | 11.9 | 0.646 | 0.213 | yes | 70 |
| `a8409f6` | 9.0 | 14.2 | 19 | 36 | 11.9 | 7.6 | 0.433 | 0.121 | yes | 5 |
| `baseline` | 14.7 | 28 | 46 | 368 | 29 | 13.4 | 0.621 | 0.206 | no | 103 † |
| `a8409f6` | 9.5 | 15.9 | 20 | 29 | 13.3 | 8.3 | 0.439 | 0.121 | yes | 15 |

The baseline waited longer for the host in every pair, so the first pair is the fairest.

### Against `2d69213`, at the full rate

```sh
bin/tidewell bench workloads/sprint.json --json result.json
```

Every audit passed. The slowest kind of step is `announce` in every run.

| commit | steps/s | time to reserve p50 | p99 | p99.9 | worst | slowest step p99 | wake lag p99 | CPU: nodes | workers | node MB | healthy | wait |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `2d69213` | 79,793 | 65 | 206 | 272 | 409 | 178 | 90 | 0.160 | 0.058 | 436 | no | 205 † |
| `a8409f6` | 79,853 | 28 | 59 | 73 | 110 | 44 | 29 | 0.156 | 0.051 | 352 | no | 203 † |
| `2d69213` | 79,773 | 46 | 104 | 133 | 206 | 106 | 48 | 0.165 | 0.063 | 445 | no | 129 † |
| `a8409f6` | 79,804 | 23 | 54 | 72 | 114 | 39 | 26 | 0.162 | 0.054 | 337 | no | 123 † |
| `2d69213` | 79,804 | 31 | 81 | 105 | 156 | 84 | 36 | 0.178 | 0.068 | 405 | no | 42 |
| `a8409f6` | 79,805 | 18 | 46 | 73 | 129 | 33 | 21 | 0.171 | 0.058 | 345 | no | 44 |

The host was crowded, but equally so within each pair.

The same again, on a quieter host. Every audit passed.

| commit | steps/s | time to reserve p50 | p99 | p99.9 | worst | slowest step p99 | wake lag p99 | CPU: nodes | workers | node MB | healthy | wait |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `2d69213` | 79,815 | 25 | 127 | 210 | 352 | 111 | 51 | 0.184 | 0.067 | 437 | no | 32 |
| `a8409f6` | 79,818 | 16.1 | 32 | 42 | 69 | 24.7 | 15.9 | 0.167 | 0.056 | 346 | yes | 47 |
| `2d69213` | 79,791 | 25 | 51 | 70 | 98 | 50 | 23 | 0.181 | 0.068 | 435 | no | 27 |
| `a8409f6` | 79,825 | 13.0 | 24 | 34 | 62 | 19.3 | 12.6 | 0.167 | 0.056 | 339 | yes | 6 |
| `2d69213` | 79,814 | 19.6 | 37 | 50 | 64 | 37 | 17.5 | 0.188 | 0.069 | 422 | no | 3 |
| `a8409f6` | 79,823 | 12.7 | 24 | 33 | 58 | 19.1 | 12.3 | 0.167 | 0.056 | 333 | yes | 2 |

### `sprint.json`, by load

```sh
bin/tidewell bench workloads/sprint.json --rate 20000 --json result.json
```

Commit `a8409f6`, one run each, on a quiet host, after `payloads.json` on the same machine. Every audit passed. The
slowest kind of step is `announce` in every run.

| `--rate` | steps/s | time to reserve p50 | p99 | p99.9 | worst | slowest step p99 | wake lag p99 | CPU: nodes | workers | node MB | healthy | wait |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 20,000 | 99,867 | 15.4 | 29 | 37 | 53 | 22.7 | 14.7 | 0.146 | 0.051 | 355 | yes | 2 |
| 24,000 | 119,811 | 18.7 | 38 | 50 | 78 | 28.7 | 20 | 0.124 | 0.047 | 355 | no | 1 |
| 28,000 | 139,964 | 25 | 54 | 81 | 144 | 40 | 30 | 0.108 | 0.042 | 389 | no | 0 |
| 16,000 | 79,814 | 12.6 | 24 | 31 | 42 | 18.8 | 12.0 | 0.169 | 0.057 | 339 | yes | 1 |
| 12,000 | 59,909 | 11.6 | 20 | 27 | 44 | 16.5 | 10.7 | 0.195 | 0.063 | 334 | yes | 0 |

At 24,000 only `announce` is over its limit of 25 ms; `reserve` is next, at 22.9.

### `payloads.json`

```sh
bin/tidewell bench workloads/payloads.json --json result.json
```

Commit `a8409f6`, one whole run. The audit passed, the measured phase was healthy, and all 15 replicas truncated their
logs within it. The wait was 267 †, but by the guest's own count of stolen time 249 s of it fell in the first 70 s,
and about 10 in the measured phase.

| steps/s | most in flight | time to reserve p50 | p99 | p99.9 | worst | slowest step p99 | wake lag p99 | longest gap | CPU: nodes | workers | node MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 10,108 | 75,527 | 7.6 | 16.1 | 29 | 87 | 14.8 (`second_leg`) | 8.6 | 41 | 1.164 | 0.194 | 528 |

| phase | bytes a replica wrote for a payload byte | time to reserve p99 | worst | unhealthy seconds |
|---|---|---|---|---|
| 0 to 180 s, not measured † | 3.62 | 336 | 950 | 34 |
| 180 to 300 s, measured | 2.70 | 16.1 | 87 | 4 |

The worst seconds, from 50 to 70, came while the host was crowded, but also when the first timers fire and retention
begins, and stolen time was already falling. One run cannot tell these apart. The largest folder had not levelled off
by the end: it still grew by about 4 MB a second, with a retention of 60 s. A run of 960 s, with one partition
and a fifth of the load on 8 cores, showed a sawtooth with peaks of 2,247, 1,968 and 2,004 MB. It wrote 3.08 bytes for each payload byte, and passed its audit.

### Keys, streams and queues

```sh
bin/keelson dev --nodes 15 --partitions 5 --dir /tmp/keelson-bench &
bin/keelson bench kv --duration 5s --connections 1 --callers 1      # then 8 connections, with 32 and 256 callers
bin/keelson bench kv --duration 5s --connections 8 --callers 4096   # then kv --swap, stream, queue
```

Each round ran JetStream 2.15.3 (swap, append, queue, 5 s each: three servers, 5 shards of 3 replicas, an fsync before
each acknowledgment, 2,560 requests under way), and then the commands above on a fresh cluster. Each cell is thousands a
second, then the p99. The wait is for the whole round. Series 1 was disturbed from the middle of its fourth round on,
so it was run again as series 2. Every audit of Keelson passed. One of JetStream's, marked ‡, failed: its counters
added up to 120,858 in one bucket, where 125,956 swaps had been acknowledged. We did not find out whether the server or
our harness's reading was at fault. That run is in no median.

| series | commit | put | swap | append | queue | JetStream: swap | append | queue | wait |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `2d69213` | 318, 50 ms | 334, 37 ms | 313, 28 ms | 108, 123 ms | 85, 59 ms | 163, 31 ms | 5.7, 606 ms | 4 |
| 1 | `a8409f6` | 432, 26 ms | 421, 24 ms | 460, 19 ms | 167, 56 ms | 86, 58 ms | 147, 42 ms | 5.5, 672 ms | 2 |
| 1 | `2d69213` | 340, 26 ms | 344, 25 ms | 327, 25 ms | 116, 85 ms | 92, 53 ms | 169, 34 ms | 5.8, 598 ms | 3 |
| 1 | `a8409f6` | 209, 56 ms | 260, 44 ms | 306, 29 ms | 107, 81 ms | 77, 75 ms | 167, 31 ms | 6.0, 590 ms | 467 † |
| 1 | `2d69213` | 85, 129 ms | 118, 108 ms | 87, 114 ms | 26, 384 ms | 68, 77 ms | 133, 42 ms | 5.0, 751 ms | 610 † |
| 1 | `a8409f6` | 214, 50 ms | 173, 56 ms | 166, 62 ms | 62, 205 ms | 49, 126 ms | 126, 51 ms | 4.7, 864 ms | 610 † |
| 2 | `2d69213` | 287, 44 ms | 322, 29 ms | 301, 30 ms | 103, 155 ms | 74, 66 ms | 153, 35 ms | 5.2, 672 ms | 37 |
| 2 | `a8409f6` | 433, 27 ms | 416, 28 ms | 441, 20 ms | 162, 58 ms | 85, 56 ms | 155, 35 ms | 5.3, 687 ms | 2 |
| 2 | `2d69213` | 334, 26 ms | 345, 26 ms | 336, 24 ms | 123, 69 ms | 88, 59 ms | 164, 34 ms | 5.7, 642 ms | 5 |
| 2 | `a8409f6` | 393, 27 ms | 374, 34 ms | 420, 22 ms | 161, 51 ms | 84, 56 ms | 163, 34 ms | 5.5, 661 ms | 17 |
| 2 | `2d69213` | 316, 31 ms | 307, 28 ms | 333, 24 ms | 118, 81 ms | 84, 65 ms | 159, 33 ms | 5.4, 677 ms | 14 |
| 2 | `a8409f6` | 415, 28 ms | 411, 25.3 ms | 453, 19 ms | 167, 55 ms | 85, 60 ms ‡ | 154, 38 ms | 5.4, 657 ms | 3 |

Medians of series 2, in thousands a second:

| | `2d69213` | `a8409f6` | change | JetStream | `a8409f6` over JetStream |
|---|---|---|---|---|---|
| put | 316 | 415 | +31% | | |
| swap | 322 | 411 | +28% | 84 | 4.9 |
| append | 333 | 441 | +32% | 157 | 2.8 |
| queue | 118 | 162 | +38% | 5.4 | 30 |

#### Puts by the number of callers

The same rounds. Each cell is puts a second, then the p50 and the p99.

| series | commit | 1 caller | 32 | 256 | wait |
|---|---|---|---|---|---|
| 1 | `2d69213` | 1,021; 0.96, 1.6 | 12,627; 2.5, 4.8 | 72,524; 3.5, 6.5 | 4 |
| 1 | `a8409f6` | 973; 1.02, 1.5 | 15,211; 2.1, 4.0 | 65,863; 3.9, 6.8 | 2 |
| 1 | `2d69213` | 1,097; 0.89, 1.5 | 14,027; 2.2, 4.6 | 74,614; 3.5, 6.1 | 3 |
| 1 | `a8409f6` | 1,020; 0.96, 1.5 | 13,962; 2.2, 4.6 | 39,363; 6.3, 12.7 | 467 † |
| 1 | `2d69213` | 637; 1.53, 2.8 | 11,376; 2.7, 6.3 | 63,466; 4.0, 7.5 | 610 † |
| 1 | `a8409f6` | 615; 1.60, 2.6 | 8,677; 3.5, 8.6 | 44,470; 5.6, 11.6 | 610 † |
| 2 | `2d69213` | 835; 1.18, 1.9 | 11,971; 2.6, 5.0 | 66,329; 3.8, 7.1 | 37 |
| 2 | `a8409f6` | 918; 1.08, 1.6 | 14,868; 2.1, 4.0 | 67,116; 3.9, 6.2 | 2 |
| 2 | `2d69213` | 1,007; 0.97, 1.6 | 13,084; 2.4, 4.8 | 74,972; 3.4, 5.9 | 5 |
| 2 | `a8409f6` | 857; 1.16, 1.7 | 14,043; 2.2, 4.5 | 63,101; 4.1, 6.9 | 17 |
| 2 | `2d69213` | 914; 1.08, 1.6 | 13,346; 2.3, 4.5 | 73,195; 3.5, 6.3 | 14 |
| 2 | `a8409f6` | 841; 1.18, 1.8 | 14,706; 2.1, 4.1 | 66,834; 3.9, 6.4 | 3 |

By the medians of series 2, `a8409f6` does 9% fewer with 256 callers and 12% more with 32. With one caller it does 6%
fewer, which is within the spread of the runs.

### `52ad004` against `a8409f6`, at the full rate

```sh
bin/tidewell bench workloads/sprint.json --json result.json
```

`52ad004` adds huge pages, longer gathering on connections, and 8,192 requests under way for a partition. Transparent huge pages were set to `madvise`. Every audit passed.

| commit | steps/s | time to reserve p50 | p99 | p99.9 | worst | slowest step p99 | wake lag p99 | CPU: nodes | workers | node MB | healthy | wait |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `a8409f6` | 79,770 | 21 | 50 | 75 | 112 | 37 | 25 | 0.163 | 0.053 | 344 | no | 136 † |
| `52ad004` | 79,829 | 14.0 | 28 | 44 | 65 | 21.6 | 14.2 | 0.156 | 0.052 | 435 | yes | 14 |
| `a8409f6` | 79,824 | 13.6 | 26 | 38 | 64 | 20.2 | 13.1 | 0.169 | 0.057 | 346 | yes | 7 |
| `52ad004` | 79,833 | 13.5 | 25 | 33 | 43 | 19.6 | 12.8 | 0.152 | 0.051 | 437 | yes | 4 |
| `a8409f6` | 79,820 | 12.7 | 25 | 37 | 59 | 19.2 | 12.6 | 0.167 | 0.056 | 337 | yes | 1 |
| `52ad004` | 79,817 | 12.9 | 23 | 30 | 48 | 18.6 | 12.2 | 0.146 | 0.049 | 431 | yes | 1 |

### What the budgets and the checks for wrong answers cost

`sprint.json` at 80,000 steps a second, in turns, on a machine that ran nothing else but whose host was shared. *Before* is `3933419`. *After* is `12c21a6`, which has the budget for each entry, the reservation of
clients' memory, versions, run uids, and the SDKs' checks. Every audit passed. The differences are smaller than those between runs.

| | before | after |
|---|---|---|
| time to reserve, p99 | 48.1, 30.0, 28.7, 27.5 | 32.0, 30.2, 30.3, 26.2 |
| p50 | 16.8, 15.9, 15.4, 14.9 | 16.5, 16.0, 15.7, 14.4 |
| node CPU | 0.157, 0.153, 0.150, 0.148 | 0.156, 0.155, 0.154, 0.144 |
| worker CPU | 0.053, 0.054, 0.053, 0.052 | 0.054, 0.054, 0.054, 0.050 |
