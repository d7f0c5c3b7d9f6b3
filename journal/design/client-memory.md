# The clients' memory

## The problem

The documents promised 384 MiB for all of a node's clients, and floods took a node past 5 GiB. The budget was only an account: memory was counted after it had been
allocated, and one goroutine closed connections when the sum was too high. Thousands of readers outran it. Some memory was not counted at all: the frame that a waiting call
came in, a reply until it had been encoded as JSON, and whatever net/http had read for no handler yet. And where there was a bound, the first to come kept everybody else out.

## What was built

- **Reserve, then read.** A connection may hold 192 KiB freely. Beyond that it reserves from a pool of a third of the budget, and is not read from while it waits. A message
  gets all its memory at once, since messages that each had a part could fill the pool and never finish.
- **The heaviest wait.** A connection must leave as much of the pool free as it would then have. This is the dynamic threshold of a switch's buffers. A gateway's route does the same once it
  is two thirds full. At the leader, where requests wait for long, the client with more than an equal share loses its newest.
- **What is kept is what is weighed.** Each call's body is copied out of its frame.
- **Replies too.** The gateway refuses a large answer for which its client has no room. For HTTP, the node's own driver drops the reply as it arrives, waits for room, and asks again.
- **Whoever is stuck goes.** While the pool is short, a heavy connection that has made no progress for 2 s is closed.
- **Refusals are delayed** by a millisecond for each KiB that the client has under way, up to a second, so that a flood which answers each with another call cannot keep the link full.

## Numbers

One node with `GOMAXPROCS=4`, started anew for each kind, on loopback: `flood -kind K -clients N -duration 10s` beside `keelson bench kv --swap --rate 500`. Growth is the peak of resident
memory less what it was just before. One run each, so the differences between the two later builds are mostly noise. A flood was stopped once the node passed 5,000 MiB.
The good client's run ended without an error every time. **The machine's 32 cores were shared, so the latencies say little more than that.** Its load was 61 to 219 for `3933419`,
60 to 198 for the build before the last fix below, and 336 to 427 for `e52727e`.

| kind | clients | growth in MiB: `3933419` | nearly final | `e52727e` | the good client's p99 in s: `3933419` | nearly final | `e52727e` |
|---|---|---|---|---|---|---|---|
| `padded` | 1,500 | over 5,285 | 131 | 177 | 5.45 | 0.13 | 1.04 |
| `padded-query` | 500 | 1,559 | 327 | 179 | 0.04 | 0.35 | 2.19 |
| `trickle` | 2,000 | 4,151 | 177 | 171 | 1.97 | 0.39 | 0.14 |
| `follow-http` | 500 | 877 | 433 | 633 | 0.37 | 0.43 | 0.24 |
| `trickle-http` | 2,000 | over 4,889 | 1 | 54 | 3.31 | 0.17 | 0.11 |
| `trickle-grpc` | 2,000 | over 4,984 | 763 | 688 | 1.60 | 0.93 | 1.29 |
| `headers-http` | 15,000 | 3,082 | 773 | 598 | 1.33 | 3.90 | 6.62 |
| `idle` | 15,000 | 63 | 18 | 10 | 0.01 | 0.07 | 2.64 |
| `idle-http` | 15,000 | 342 | 153 | 224 | 0.02 | 0.20 | 0.87 |
| `deaf` | 200 | 666 | 267 | 275 | 0.14 | 0.19 | 0.16 |
| `deaf-http` | 2,000 | 987 | 207 | 125 | 0.18 | 0.42 | 1.04 |
| `reads` | 50 | 487 | 329 | 312 | 0.21 | 0.27 | 0.62 |
| `reads-http` | 2,000 | 841 | 199 | 227 | 0.45 | 0.65 | 1.12 |
| `pops` | 32 | 580 | 368 | 441 | 0.26 | 11.51 | 10.67 |
| `watches` | 400 | 724 | 195 | 190 | 9.89 | 0.47 | 0.82 |
| `puts` | 200 | 691 | 387 | 274 | 11.26 | 10.11 | 12.02 |
| `large-puts` | 200 | 1,586 | 399 | 292 | 0.30 | 0.89 | 0.83 |
| `records` | 200 | 901 | 554 | 295 | 3.81 | 8.32 | 11.89 |
| `records-http` | 200 | 465 | 844 | 653 | 0.55 | 1.33 | 1.44 |

With three nodes and three replicas, and a third of the clients at each node, no node grew by more than 510 MiB under `padded-query`, `watches`, `reads`, `large-puts`, `follow-http` or `records`.
The most that any single node grew in the runs from the nearly final build on was 862 MiB, under `pops`.

Copying each body costs the gateway and the leader one allocation each. In `BenchmarkRoundTrip`, the median CPU time for a call went from 1.23 to 1.44 µs in batches of 32, and from 4.33 to 4.51 µs
in batches of two. Decoding a command now makes two allocations fewer, so their number is as it was. The booking was not timed.

## What failed, and wrong guesses

- **A true account was not enough.** With it, `padded` still grew the node by 1,463 MiB, nearly all of it garbage. The collector's own goroutine comes too late among thousands of others, and the runtime's goal
  is kept far away for the sake of latency. `collector.Tighten` brings the goal close during a flood, which made it 407 MiB.
- **Closing readers was not enough for headers either.** `headers-http` grew by 1,550 MiB until what net/http reads was counted, and readers stopped while the budget is passed.
- **A buffer that is kept for the next batch counted against its own client**, whose large answers were then refused for ever. Such buffers are now given up while memory is scarce.
- **Dropping replies only in the driver** left 2,000 HTTP readers asking again and again for replies that a crowded link had thrown away: 883 MiB. The refusal now says how large the reply was, and they wait for room first.
- **Refusing at once** (`dd08e17`) against delaying refusals, side by side under `watches`: the good client's p99 was 5.6 s and 0.34 s. Under `puts` it was 11 s and 9.3 s.
- **Each connection that was closed looked through all of a route's calls.** When 300 were closed together, that held up the route, more stalled, and the p99 under `watches` was 14 s. One look now serves all who have left.

## Again, on a machine of its own

The crowded machine had hidden two faults, both under `pops`, whose small commands each take megabytes of jobs. These runs had a virtual machine with eight cores to themselves: four for the
node, three for the flood and one for the good client. A flood lasted 14 s. Each cell has one figure for each run.

| `pops` | growth in MiB, 32 clients | the good client's p99 in s: 32 clients | 200 | 1,000 |
|---|---|---|---|---|
| `3933419`, which refused pops once an entry's replies were large | 846, 1,030, 940 | 0.05, 0.02, 0.02 | 0.17 | 12.3 |
| with [the entry's budget](entry-budget.md), which logs them again | 1,095, 1,206, 1,218 | 1.05, 0.95, 0.79 | | |
| and costly clients go last in an entry (`c782ba8`) | 943, 1,302, 1,020 | 0.11, 0.11, 0.13 | | |
| and an entry that uses up its budget tightens the collector | 391, 556, 405 | 0.13, 0.11, 0.11 | 13.5 | |
| and costly clients get only 64 places in a crowded entry | 670 | 0.09 | 3.2, 3.7 | 36.3 |
| and a command that was left out counts as costly if its like was | 453 | 0.09 | 0.17, 0.17 | 0.39 |

- **A faster machine makes garbage faster.** The flood allocated about a gigabyte a second while the clients' budget was never short, so nothing tightened the collector. We thought of tightening it at a
  rate of allocation, or of bringing its goal closer for good, and built neither: both would also act on a healthy node under load, whose p99 is what the distant goal is for.
- **Order was not enough.** With 200 clients, commands that were sure to be left out filled each entry's 1,024 places, and the good client got 40.
- **Nor was a client's own history.** An entry reaches about eight of these pops, so a thousand clients took over a hundred entries to find out.

All 19 kinds were then run once at `d15b431`, with the numbers of clients in the first table, and `pops` also with more. The most that the node grew was 774 MiB, under `trickle-grpc`, and next 612 MiB, under `pops` with 1,000 clients. `padded` gave 366, `trickle` 170
and `follow-http` 202. The good client's p99 was 4.7 s under `records`, 0.76 s under `records-http`, and at most 0.36 s under the others.

## What is left

- Under `records` the good client takes turns with hundreds of others at a leader that is short of CPU, and waits for seconds.
- A crowd of HTTP readers of large values is served more slowly. `reads-http` had 1,416 answers at a load of 77 before, and has had 936 at a load of 27 and 74 at a load of 136 since. Probably a request that has its room
  still competes at the leader with all that have not asked yet.
- All of a node's HTTP clients count as one client at a leader. A read that was given up stays parked until its wait is over.
- The buffers of replicas, and of the links between nodes, are bounded for each partition and link, and not for the node: see [lead 25](../bugs/lead25-queues-of-many-partitions.md).
