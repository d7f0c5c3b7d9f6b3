# One link and one clock for a node's partitions

With 256 partitions on three nodes, 100 bookings a second had a p99 of 8.5 s and filled four cores. With 40, at 500 a second, system calls were 39% of the nodes' CPU.
Each group had its own connections, ticks, pings and reads of the directory. This is what came of the plan at the end of [the beat](beat.md), apart from the log.

All figures are single runs on a virtual machine whose load average was 40 to 280 on 32 cores. The same work took up to 1.6 times the CPU from one minute to the next.
Workloads were cut to 9 to 60 s. "In memory" means that the nodes' folders were on tmpfs, since the disk was shared too. Every audit passed, and the host stole under 3%.

## The design

**Rounds** (`beat/rounds.go`). A beat, a read from a peer, the end of a sync and a bunch of ticks each wake many loops. A loop has a seat from its nudge until it has had its turn.
What they send to peers and clients is only queued, and the last to leave writes once to each connection and then starts the log's sync. A round that never empties is
flushed twice a millisecond. One in which nobody has left for a millisecond ends, and its stragglers get no seat until they have recovered. So a hung replica costs the others one millisecond, once.
The plan had the link's reader take the groups' turns. We kept a goroutine for each, since that needs no relief and uses all cores.

**The link** (`node/mesh`). Two nodes with more than one partition in common share a connection, from format 8 on. Its reader only decodes, and puts messages in mailboxes that drop
what is past 24 MiB. A frame says when a replica has closed, so that still costs no time-out. Both ends give up after 600 ms of silence, which then starts all elections at once.
A lone group keeps its own connection, whose reader syncs by itself, so fifteen nodes with five partitions run as before.

**Bulk** (`hosting/sharing.go`). Snapshots' chunks, appends of over 64 KiB, and smaller ones while the link is congested take the group's own connection. All else follows such an append until
it is acknowledged, so the rules for narrow links hold unchanged. If that connection cannot be made, as with an expired certificate, bulk takes the link after all.

**Relays** (`mesh/relay.go`) took a connection for each destination partition. Once the gateway's answer has named the leader's node they take its link, as direct calls. Any failure falls back on the gateway.

**A budget** (`beat/clock.go`). The beat slows from 3 to at most 6 ms, to keep a node to 4,000 entries a second. That begins at twelve busy leaders.
On a crowded node a light leader stays on the beat through a lull of 32. A second acknowledgment and a receipt wait for the next beat.

**Ticks** (`beat/alarms.go`) come from one timer in four bunches. One bunch would have all followers apply at once. From 32 partitions on, a group rests as soon as its followers have all,
puts off a flush of under 256 KiB of log by two minutes, and shares its reads of the directory.

**Fitness** (`member/recent.go`). One ping serves a pair of nodes for 300 ms, and one question all groups on the same nodes.

**Leads.** Half of the groups reverse the order in which survivors stand, and an ailing node draws among successors that are equally near. Before, all 86 leads of a dead node went to one other.

**Copysets** (`placement/copysets.go`). Founding already used the same triples. When a cluster grows, a replica that can follow its group now goes before one that would break up another.

| of 48 partitions, off the main triples | from 3 nodes to 6 | from 6 to 12 |
|---|---|---|
| before | 6 | 21 |
| moves ranked by replicas in common ([patch](../alternatives/moves-by-company.patch)) | 8 | 27 |
| fixed triples, followers first | 2 | 7 |

With under seven replicas on a node that cost 11% more moves, so it is not done there. Nothing is moved only to regroup, and repairs take the lightest node as before.

## What it gains

| 256 partitions on 3 nodes and 4 cores, 100 bookings a second | nodes' cores | p50 and p99 to reserve, ms |
|---|---|---|
| before | 3.7 | 1,401 and 8,520 |
| shared log, link, rounds, alarms and fitness | 3.2 | 19 and 207 |
| with early rests and late flushes | 2.5 | 9.4 and 54 |
| with shared reads of the directory, and cheaper leases; TLS, in memory | 1.8 | 2.3, and 5 to 23 in each undisturbed second |

The first step's parts were not measured apart. In the first profile, connections, HTTP and timers were about a third of the CPU, mostly for fitness pings: once commits were slow, every replica examined itself.

| `sprint.json` on all cores | steps a second | nodes' µs a step | p50 and p99, ms |
|---|---|---|---|
| 3 nodes, half the rate, in memory, before the budget: 5 partitions | 40,100 | 151 | 18 and 45 |
| the same with 100 | 40,100 | 362 | 28 and 97 |
| 3 nodes, 100 partitions: before the budget, in memory | 56,100 | 246 | 1,335 and 5,341 |
| with the budget | 61,900 | 245 | 918 and 2,998 |
| with the stores' budget of flushes too | 78,000 | 168 | 461 and 2,056 |
| the same with 5 partitions, which waited for the shared disk | 75,000 | 106 | 202 and 336 |
| 15 nodes, 5 partitions | 80,100 | 94 | 14 and 91 |
| 15 nodes, 40 partitions, which used to fall 24 s behind | 79,800 | 193 | 31 and 118 |

**None of these was healthy, not even with five partitions, and both targets are missed.** A hundred partitions cost 1.6 times the CPU and 6 times the p99, where 2 was wanted for each.
Forty cost 2.1 times the CPU, where 1.6 was wanted. The budget shows no gain here, since entries are large anyway once a cluster is behind; it was not measured at half the rate.
With 100, applying is 47%, the collector 15%, flushes 7% and more, and the rest of a turn 15%. With 40, applying is 35%, sockets 12%, and the log, the scheduler and the heap's first growth 5 to 6% each.

| fault, with TLS and in memory | gap, ms | healthy after, s |
|---|---|---|
| 6 nodes, 36 partitions, 150 a second: a zone paused; killed | 783; 717 | at the level before within 2, which was near the limit; 2 |
| the same with no delay between zones: a disk 400 ms slow; a cut link | 46; 22 and 40 | 0; 4 and 2 |
| cut off from clients; a zone isolated | 1,060; 927 | 3; 2 |
| a link 50 ms slow | 316 and 154 | **6, and not in 8** |
| 3 nodes, 256 partitions, 100 a second: a node killed; paused | 80; 910 | 1; 2 |

The last row had exactly one election for each lost leader, within 0.1 and 0.4 s. With the slow link, the second run's leads had left after 2.3 s, and its p99 to reserve was then 14 to 34 ms.
Some kind of step stayed above 25 ms, and we did not find out whether the host or the link did that. One more run of the gray faults, and one start of 256 partitions, lost their cores to another benchmark, and failed for it.

## Wrong guesses

- A node that came back stalled 256 partitions for 7 s, and we suspected catching up. It was the lab: it asked each node for a whole status for each partition, on a new connection, in a loop. Asking once took the gap to 37 ms.
- We expected the fixed cost of an entry to be in a few functions. The profile is flat, which suggests cache misses: the same commands took 1.5 times as long to apply in 100 partitions as in five.

## Not done

- **Chaos with 60 partitions failed twice** (`--seed 10 --partitions 60 --seconds 120`, on four shared cores). Both times moves were still under way after the 90 s that it allows: once for a drain,
  and once for growing to five replicas, at 0.6 moves a second. A node made two at a time however small they were, which has [since changed](../bugs/small-moves-wait-in-line.md). Neither run came to its final reads, so neither has a verdict on the promises.
  Seed 10 with its own three partitions passed, and so did `--seed 6 --partitions 36 --seconds 60`.
- Links that carry only relays do not rest on the beat, and receipts have writes of their own. We put both at 7% on fifteen nodes, and less on six.
- Each turn asks the kernel for its thread's usage, which is 2 to 4% with many partitions.
- After a failover each of the gateway's routes still dials by itself.
