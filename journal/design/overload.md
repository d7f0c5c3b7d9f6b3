# Working off an overload

This follows [backlogs](backlogs.md) and [flows](flows.md). **Each figure is from one run, on a crowded machine**, with under 1% of its time stolen.
*Small* runs have one partition of three nodes, a worker and the generator on four cores. *Full* ones have 15 nodes on 32 cores that other work
also wanted, and carried only about 120,000 steps a second. All workloads were shortened. Undisturbed p99s varied fourfold between runs, so trust only large differences.

## Intake

Steps come as fast as they are answered, and pushes as fast as clients like. Steps had three quarters of a crowded entry, but never had that many waiting.
So pushes filled each entry, entries took 85 ms, and the steps' rate fell with that.

A saturated leader now holds the pushes and starts for a deep backlog, and lets in as many as polls take out (`partition/intake.go`).

| steps a second | about capacity | four times that |
|---|---|---|
| small, before | 17,000, at about twice the capacity | 11,000 |
| small, with this and the clients' changes | not run | 24,000 |
| full, now | 117,000 | 121,000 to 124,000 |

Late bookings are cheaper, since they find their signal and never sleep. That is why the last figure is over 100%.

Not built: a fixed ratio of intake to steps, which would starve a workflow of one step; and pacing by the backlog alone, which would keep a queue from absorbing
a burst while its consumers are slow. Signals are not paced, or their timers would win.

Clients took a second of refusals for a dead link, and 2.5 s in a line for a lost call. A refusal now says whether its leader commits, since one that is cut off refuses too.
An attempt does not age while earlier ones are being answered. Pushes and starts have a room of their own in a client, for about 2,000 a partition.
Those three have tests in virtual time, and were not measured by themselves.

## Bounded backlogs

These were [withdrawn](bounded-backlogs-withdrawn.md) before any release.
The bound is a third field of a limit, so it reaches all partitions as those do. Each keeps to its share of the slots. A gate would be exact, but costs
two commits for each push just when there are too many. A bound on age needs no shares, but with priorities and delays the oldest job says little.
The refusal is `OVERLOADED` with a flag, and is not stored. So an earlier SDK retries it rightly, and the same idempotency key works later.

## Deadlines

The ration keeps its goal of entries that take twice their usual time. Its floor is now by the second and by lateness, and one stall cuts it only by a part.
In the tests' model, with an 80 ms stall in 50 entries, that cut alone raises a wave's share of the time from 0.12 to 0.63.

| | timers | drained, s | p99 to reserve before and meanwhile, ms | the latest of 500 leases, ms |
|---|---|---|---|---|
| small, the old ration | 23,147 | 5.0 | 42, 168 | 256 |
| small, new | 23,147 | 5.3 | 20, 83 | 249 |
| full, new | 201,658 | 10.2 | 46, 102 | 149 |

The new rows had a floor of 1,000 to 5,000 a second. It was then lowered to 500 to 2,000, as a suspect in the brownout below.

**500,000 in 7 s is missed**, and no ration reaches it here. With no other load, a full wave drained at 40,000 a second, where the target needs 71,000 beside the peak.
A timer's claim, replay, call and end would have to cost a third as much. A wave of 500,000 leases was not run.

## Calls that wait for a slot

They wait in the worker (`worker/slots.go`), eight for each slot, and only the rest go through the log. A goroutine takes 16 KiB, so a full line of 32,768 takes half a gigabyte.
`brownout.json` has about 50,000 for each of its four workers, so some are still put off.

| small, 2,200 bookings a second | p50 to reserve in most seconds of catching up, ms | p99 undisturbed, and catching up | caught up a second |
|---|---|---|---|
| put off through the log | 100 to 180 | 40, 297 | 3,300 |
| waiting, and let go at 2,000 a second | 20 to 130 | 73, 377 | 2,200 |
| **waiting, and eight at a time ask their home first**, with the lower floor | 13 to 42 | 281, 889 | 1,100 |

The last run had a stall of a second, and the most crowded host. The second design, at full size, had a p99 of 1.9 s against 248 ms undisturbed: its fixed pace
did not yield when the machine was saturated. The third slows with the round trip, and was not run at full size. So **2.5 times the undisturbed is not shown**.
TypeScript has the second design, at 500 a second. We guess that the single slow seconds are the worker's collections, and have no profile of them.

## Floods

One node on two cores, `flood` on a third, and `keelson bench kv --rate 1000` in another namespace. Undisturbed, its p50 was 1.3 ms and its p99 3.5 to 19.

| flood | p50 and p99 before, ms | again, on a busier host | with `partition/bystanders.go` |
|---|---|---|---|
| `trickle`, 1,000 half-sent frames | 1.4, 12 | | |
| `puts`, 4 clients | 8.5, 50 | 13, 37 | 4.4, 20 |
| `puts`, 200 clients | 268, 514 | 3,004, 5,944 | 151, 414 |
| `large-puts`, 20 | 17, 37 | 72, 492 | 22, 84 |
| `reads`, 50 | 24, 94 | | |

**Twice the p99 is missed**, except for half-sent frames. Under 200 clients the loop had only 27% of the node's CPU, and applying 9%. The collector had about 30%, and most of the rest went into reading, decoding and
refusing 120,000 calls a second, all before the leader's queue. To mend that, a gateway must stop reading a namespace's connections. We did not build that: a window of unanswered calls
would let one dead partition block the namespace, and a rate would leave honest clients silent for so long that they change links.
