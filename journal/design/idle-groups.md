# Idle groups

999 nodes must fit one machine: under 4 cores in all, and 60 MiB each. That is 4 ms of CPU a second for a node. **Small** below is
240 nodes with 80 partitions on a virtual machine with 8 EPYC cores, with CPU scaled up to 999 nodes. **Full** is `tidewell scale` on the
32 Xeon cores.

At `3e43bb7`, small took 16.4 cores, 59 MiB for the median node and 229 for the largest. A node's threads were switched in 476 times a second,
at 34 µs each. In a later profile, Go's scheduler and its monitor thread were 60% of the time, and the replica's turns under a tenth.
So what costs is waking up, whatever for.

## Raft rests for a second

A leader that has had nothing to do for half a second, and whose followers have applied everything, sends a heartbeat that says "rest". All skip their
ticks for a second, and the followers for a tenth more. Then the leader takes one tick, and rests again if all have answered (`replica/rest.go`).
Nothing in Keelson is safe because of a time-out, so stopping Raft's clock can cost only time. A partition says how long its parked
requests and its timers can wait, and is woken for those.

| small, at `597af2d`, two runs each | cores | switches a second, for a node |
|---|---|---|
| **a rest of one second** | 3.4, 3.2 | 72, 68 |
| slower ticks: that, but the loop wakes every 200 ms | 4.4, 4.0 | 93, 92 |
| full quiescence: that, with a rest of an hour | 3.5, 3.1 | 71, 71 |
| a rest of one second, with pings at their old pace | 6.6, 5.6 | 145, 141 |

Each rival is a one-line change that has its costs and none of its logic, so none was committed. We had expected quiescence to win
clearly. But something must notice a paused leader, and when heartbeats stop, pings take their place. It would also need clock rounds of its own, since log
time falls behind by a thousandth without them, and a model of pings in the simulator. Slower ticks would stretch the election as well, to 6 s and more,
unless requests woke the followers. A bounded rest needs no such second way: **whatever fails silently is found about one second later**, asked for or not.

| a new leader at rest, in simulated time, 20 runs | mean | worst |
|---|---|---|
| the old one is killed | 13 ms | 61 ms |
| paused, cut off, or without power | 1.43 s | 2.07 s |

A busy group never rests, so nothing changes there. Followers wake only for their leader: if a third member's campaign woke one, it would time out
before the next heartbeat and depose a healthy leader. A voter that has been silent for 10 s does not keep the others awake.

The simulator leaves a resting replica alone, as a node does, and one of its faults keeps all clients away. `TestChaosAtRest` has the replica's faults strike
a group that is seldom asked anything.

## The other alarms

- **Pings** went five times a second each way, and each reader had a deadline as often. A side with little to say now announces, by the form of its
  ping, that the next may take 1.2 s. Its seventh message in that time takes this back. So a quiet link's death is found in 1.8 s, and a busy one's in 0.8 as before.
- **The agenda** looked 10 s ahead at most, and each look was an entry, which brought a digest and a flush. Looks now grow eightfold, up to an hour.
- **A node's two drivers** swept a lane for every partition four times a second. With only long waits under way, they sweep every 5 s.

With only Raft and the agenda quiet, small was at 4.5 cores. The controller and gossip came in after that. In small, their HTTP calls were
about 30% of what is left, partly since the controller asks each node more often in a smaller cluster. `watchTurns` still looks twice a second.

## Memory

The collector kept 128 MiB of garbage and up to 64 of huge pages ahead of the heap. Now it does so only for a node that allocates over 8 MiB a second, or has 32 in use.
Otherwise the runtime collects at about 5 MiB, and each cycle is the collector's cue to look, so it needs no quick timer. The first version looked once
a second, and a test showed a burst getting past the runtime's goal before that.

The median node was then at 32 MiB, of which 21 are the program's own pages. But the first three nodes, which are the seeds and the directory, were over 100. Three things hid there:

- Every status was gzipped, by a client made for that one call. Without that, the controller's node fell from about 315 MiB to 45 in small.
- In full, their heaps were 20 MiB and their RSS 110 to 127. They had been busy at the start, and the runtime does not give back pages that it never knew were touched.
  We first blamed a stale count of live bytes, and fixing that left them as they were.
- The row cache took 18 MiB as soon as each shard held a row. It now starts with a sixty-fourth of its slots, and part of a chunk.

After some use, one node was still at 65 MiB. So an idle node also trims its heap every 10 s, if over 6 MiB are unused. The four runs at full size:

| | cores, fresh and used | the largest RSS, fresh and used |
|---|---|---|
| `597af2d` | 1.63, 1.74 | 128, 198 |
| the same with 15 s of quiet, while being profiled | 2.00, 2.16 | 128, 200 |
| `aa3c15a`: prepared pages go back, and the cache has few slots | 1.75, 1.97 | 50, 65 |
| `72029f2`: trimming, and small chunks | 1.84, 1.82 | 49, 50 |

A group that is awake costs what it always did. All 999 nodes also start on the 8 EPYC cores, and idle at 2.0 of them. But in the one such run, workers lost their leases
once every partition was in use, and the audit failed with 99 findings against bookings, unfinished ones in all that it showed, and four readers behind the streams' ends. We put that down to overload, and did not look further.

## Under load

Three nodes and one partition on the EPYC machine, with the bookings of `sprint.json`, three runs each in turn. Before is `5a02a10`, and after is `aa3c15a`, which has other work
in it too. Every audit passed. Times are in ms, and none of the differences in them is beyond this machine's noise.

| | before | after |
|---|---|---|
| 20 bookings a second: p50 | 3.9, 3.9, 3.3 | 3.7, 3.5, 4.3 |
| 3,200 a second: p99 | 16.1, 17.5, 18.9 | 15.0, 31.1, 18.0 |
| the nodes' CPU for 1,000 steps, in s | 0.148, 0.155, 0.152 | 0.141, 0.148, 0.143 |
| the gap after a kill | 16, 65, 22 | 71, 18, 78 |
| the gap after a pause | 640, 667, 789 | 712, 674, 783 |

## Few nodes, many partitions

Three nodes with 333 partitions on the EPYC machine took 0.48 cores together, and 1.57 without the rest, in one run each. Each node held about 450 MiB: with that much in use,
the collector never takes it for idle. Each pair of replicas still has a connection and a heartbeat of its own, which is the next thing to share.

## Starting

We expected to have to rebuild the founding, which asks the nodes one by one. Full is ready in 7 s, so it stays. An empty replica takes 0.2 MB of disk. Empty nodes now ask their
seeds less often the longer they wait.

## A ballast that was cleared

Later, in most runs, a node of the 999 held 165 MiB from its start, where the median held 36. The difference is the size of the collector's ballast, which
we had taken to be untouched. Go clears the whole of a large allocation if any page of it was used before, and that happens once a cycle has run before the ballast is made.
A test that frees some memory first went from 5 MiB to 133. The node now gives the ballast's pages back as soon as it has them. [The runs](../runs/benchmarks-to-format-5.md#999-nodes) had at most 69 MiB after that.
