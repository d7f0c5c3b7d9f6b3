# A cluster that is behind, at full size

These ran on fresh machines with 32 AMD EPYC cores, whose first 48 GiB had been written to. *Old* is `f3fb8e5f` with this tree's harness. Rates are thousands of steps a second, and times are to reserve.
Runs that had collapsed, and those made only to choose the next change, were cut off before their audits. **Such runs have no audited figures.** The causes and the scaled cases are in
[catching up](../design/catching-up.md), [crowded nodes](../design/crowded-nodes.md), [delay](../design/delay-causes-no-work.md) and [warm workers](../design/warm-workers.md).

| name | `bin/tidewell bench`, with `--json` and `--traces` |
|---|---|
| pause | `workloads/cold-pause.json --nodes 3 --partitions 5 --drain 2m` |
| rebuild | `workloads/cold-62k.json --nodes 3 --partitions 5 --clone-sleepers --drain 3m` |
| crowd | `workloads/crowd.json --nodes 3 --partitions 100 --drain 2m` |
| twice | the same with `--drain 3m --rate 32000` |
| few | `workloads/crowd.json --nodes 3 --partitions 5 --workers 4` |
| sprint | `workloads/sprint.json` |

## The last runs

These are `3af5117d`, built by `make build`, in turn with the old. Every run that was not cut off passed its audit.

| run | build | stolen, % | rate, in the last phase | its p50 and p99, ms | µs a step: nodes, workers |
|---|---|---|---|---|---|
| pause | old, cut off | 0.2 to 0.8 | 56, of 61.5 | the worst second's p99 had grown to 23,000 | about 270, 115 |
| | new | 0.2 | 62 | 19, 100 | 196, 118 |
| pause, again | old, cut off | 1.1 | 58 | had grown to 18,700 | |
| | new | 0.3 | 64 | 19, **2,949** | 189, 117 |
| rebuild | old | 1.2 | 61.7 | 28, 126 | 201, 113 |
| | new | 0.1 | 60.6 | 51, **5,505** | 224, 111 |
| crowd | old, cut off | **44** | 8, of 81 | over 45,000 | |
| | new | **3.4** | 48 | 13,400, 47,700 | 241, 216 |
| crowd, again | old, cut off | 2.8 | 24 | had grown to 43,000 | |
| | new | 0.2 | 59.8 | 4,100, 33,000 | 215, 188 |
| twice | old, cut off | 0.1 | 18 | had grown to 51,600 | |
| | new | 0.9 | 45.1, and later 28 | 81,800, 163,600 | 265, 224 |
| sprint | old | 1.7 | 79.8 | 13, 74 | 105, 96 |
| | new | 0.5 | 79.8 | 13, 25 | 116, 97 |

- **The pause was met in one run of two.** In the second, the backlog ended a few seconds into the last phase, whose p99 should be under 300 ms. In the first, from 5 s after the pause, each 10 s did 73 to 83, though one second did 58. The backlog was gone after about 36 s, and no node passed 1,353 MB.
- **The rebuild is missed, and is worse than the old.** With one node of three wiped, the other two fell behind by 7 s. The split had a p99 of 61 ms, against 51.
  A step costs more now that every entry is executed twice, which is the likely cause and was not shown.
- **The crowd is missed**, by a quarter to two fifths of its rate. It drained, about 30 s after its load. Its slow entries mostly waited for a core, and 96% of the slowest 1% were in three partitions.
  The first three runs of the crowd on builds from before this work lost over 40% to their hosts, and we guessed that the collapse itself causes that. The later, quiet runs of the old build refute it.
  At twice the load it did 75% of its rate, where 85% was the aim, and drained.
- `day.json` ran once, with 0.02% stolen. It passed its audit at 81,130 steps a second, with a p50 of 12 ms and a p99 of 20. A step cost the nodes 111 µs, and the workers 90.
- `peak.json` ran once on 32 Xeon cores, with `failover.json`'s faults 150 s later than there, and 0.03% stolen: `bin/tidewell bench FILE`. It passed its audit at 81,170 steps a second, and did 80,900 in its slowest 10 s.
  The p50 was 12 ms, the p99 49 and the longest gap 1,399. A step cost the nodes 142 µs, and the workers 93.

## After the fixes of disks and memory

*Before* is `19504f61`, and *after* has the fixes of memory, watches and runs, without their last repairs. They ran in turn on two machines, and all audits passed.
The first machine lost too much to its host, so its runs were repeated.

| run | stolen, %: before, after | the last phase's p99, ms | µs a step for the nodes | for the workers |
|---|---|---|---|---|
| sprint | 1.1, 1.3 | 25, 27 | 121, 120 | 101, 101 |
| sprint | 1.8, 0.6 | 36, 56 | 124, 122 | 102, 102 |
| pause | 2.1, 1.4 | 7,897, 5,865 | 186, 185 | 109, 111 |
| sprint, first machine | 2.1, **38** | 27, 9,043 | 118, 124 | 96, 96 |
| sprint, first machine | **8.0**, 2.0 | 107, 47 | 122, 127 | 114, 106 |
| pause, first machine | **27**, **6.8** | 55,312, 30,801 | 253, 239 | 137, 128 |

So these fixes cost no CPU that shows. Both quiet runs of the pause caught up, but only within its last phase, and so missed its 300 ms.

## Where the time goes

The shares are of the whole machine, from `/proc/stat`, and *sending* is the kernel's time with its soft interrupts. Each line is one run, and those with a profile of the nodes also had `--profiles`.

| run, seconds | build | rate | computing, sending, disk, idle, stolen, % | cores: nodes, workers, harness | the nodes' profile, % |
|---|---|---|---|---|---|
| few, 20 to 50 | old | 81 | 47, 13, 5, 28, **4.3** | 10.1, 7.8, 2.5 | applying 55, system calls 10 |
| | `93e7d99d` | 81 | 44, 14, 3, 35, 2.1 | 8.8, 7.7, 2.5 | applying 47, system calls 11 |
| crowd, 20 to 50 | old | 7 | 25, 13, 2, 15, **42** | 7.6, 7.6, 0.9 | applying 38, system calls 14, allocating 12, the collector 9 |
| | `93e7d99d` | 4 | 22, 12, 2, 16, **44** | 7.5, 7.2, 0.9 | applying 35, system calls 13, allocating 13, the collector 8 |
| | `9af4a80e`, nearly keeping up | 75 | 64, 21, 3, 10, 0.1 | 12.8, 11.2, 2.8 | applying 45, links 10, system calls 8, the collector 6 |
| | `bf3362ba`, behind | 59 | 62, 21, 2, 11, 0.9 | 13.0, 10.8, 2.7 | applying 45, system calls 9, allocating 8, the collector 8 |
| twice, 20 to 50 | `bf3362ba` | 50 | 58, 19, 1, 19, 0.3 | 11.9, 10.0, 2.8 | applying 43, system calls 9, the collector 7 |
| pause, 70 to 100 | old | 24 | 35, 12, 14, 15, **21** | not taken, 4.0, 1.6 | applying 30, system calls 20, reads 18 |
| pause, 40 to 60, catching up | `9af4a80e` | 82 | 62, 18, 4, 13, 0.1 | not taken, 8.0, 2.9 | applying 35, system calls 15, reads 12 |
| | the same with `--follower-rows always` | 80, in which it caught up | 52, 17, 5, 22, 0.7 | not taken, 8.4, 2.9 | |

**The runs before the work lost 20 to 44% to their host**, so they show only that both builds collapse. The choices were made from the scaled cases.

| single bookings of *few*, mean ms | send | push | take | reserve |
|---|---|---|---|---|
| typical, `93e7d99d` | 0.3 | 7.5 | 0.9 | 8.4 |
| the slowest 1%, of which 79% were in three partitions | 0.7 | 35 | 7.3 | 37 |

### The limit

The limit for this code is *few*, where a step costs the nodes 108 µs, the workers 95 and the harness 32. At that cost 32 cores would carry 136,000 steps a second.
In the crowd that nearly keeps up, a step costs 170, 150 and 37 µs, which allows 90,000 if no core were ever idle. A tenth stays idle, so **80,000 is at the very edge of the machine**.
Behind, a step costs 220, 185 and 46 µs. The cores are full, and no function stands out. So what stands in the way is CPU: a hundred small entries, and 64 processes that each wake for little.

## Along the way

| build | run | stolen, % | rate, for each 5 or 10 s | what it showed |
|---|---|---|---|---|
| `5a077f8e` and near it | crowd, twice | 10, 2.7 | 48 53 55 54 45 44 40 40 33 30; 48 56 64 54 50 46 50 39 35 44 | A window that narrowed from 25 ms cut the rate. |
| the same | pause | 5 to 10 | 50 to 54 for good | It did not catch up. |
| `9af4a80e` | crowd | 0.1 | 48 56 67 78 78 81 77 79 75 60 | The p99 was 0.5 s until second 30, and then grew to 9 s. |
| | twice | 0.1 | 84 70 56 53 52 37 19 15 16 10 | Workers took 16 cores, mostly in the kernel. |
| | pause | 0.1 | 47 60 37 38 83 82 67 61 62 61 | It caught up, but [failed the audit of memory](../bugs/BM1-memory-outside-the-heap-was-not-counted.md), as with `--follower-rows always`. |
| | sprint | 0.2 | 80 | Audited: p50 12 and p99 23 ms, and 117 µs a step for the nodes. |
| `bf3362ba` | crowd, twice | 1.2, 0.9 | 47 56 66 70 61 60 61 57 54 52; 48 56 67 73 69 61 59 59 49 56 | Another machine, on which sprint cost 5% more. |
| | twice | 0.3 | 74 60 55 49 48 50 50 47 53 50, and 33 to 53 for 50 s more | It no longer falls. |
| | pause | 6.3 before it, 1.6 after | 47 60 37 36 71 82 73 70 62 62 | The audit of memory failed again. |
| | rebuild | 2.1 to **3.6** | 56 to 62 throughout | The worst second's p99 was 381 ms in the split, and 12 s in the rebuild. |
| | sprint | 0.3 | 80 | Audited: p50 14 and p99 26 ms, and 123 µs. |

The cold runs of this table had nodes that were built with cgo by mistake.

### The gateway's connections

64 workers could each open 4,000 connections to a gateway that serves 16,000. We first closed idle ones after 2 s, and had the gateway close each after its answer once half were open.
Behind, workers then spent half of their CPU in `connect`, as the kernel searched for a free port. Each now keeps to its share, which leaves four workers their 4,000.

### What did not help the crowd

One build had a switch for each, and each ran twice on one machine, with under 1% stolen. These are the rates of seconds 20 to 50. The machine gained a fifth in its last four runs, which hides any effect.

| change | rate |
|---|---|
| none | 53, 59 |
| three times the connections to the gateway | 58, 61 |
| a window that never narrows | 54, 70 |
| the slowest beat whenever cores are full | 55, 68 |
| pacing from a backlog of 32, in place of 256 | 61, 60 |
| the connections and the beat; those and the pacing | 55; 72 |
