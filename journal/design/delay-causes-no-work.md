# Delay causes no work

**The problem.** With 100 partitions and 60 workers on full cores, answers take seconds. Fixed time-outs turned that delay into questions, resends, yields, lost leases and probation,
which made it longer. Offered twice what its cores carry, a cluster fell to a tenth of its rate or less, and did not drain.

A prototype had every time-out and lease grow with a moving average of the delay, and went from 11,300 to 17,300 steps a second. But a lease could last 27 s, and a call could begin later
after a terminate because other partitions were slow. Here no lease is longer, and the worker counts as it did.

## The rules

| rule | where | its bound |
|---|---|---|
| The steady clock stands once a leader has not run for 500 ms, or a commit has taken that much longer than its recent ones. | `replica/clock.go` | A leader that turns slow loses [one commit's time](#slow-or-stalled). Jobs' leases and rates also wait out a stall. |
| A lease with runs is renewed each second, answered or not. | `worker/lease.go` | Four follow one that has no answer. |
| A link's patience, and its calls', grows by twice its slowest recent answer. | `driver/slowness.go` | 10 s. Pings find a dead or frozen node as before. Only one that was slow and is then cut off may be left later. |
| Steps, renewals and relayed messages are not refused for having waited a second. | `partition/queue.go` | Half of the queue. |
| A ping writes whatever waits for its writer's goroutine. | `transport/ping.go` | |
| A remote step's reply is held longer by four times what the step took at home. | `partition/remote.go` | 1 s. |
| A run stays for a remote step while its lease has half of its credit. | `worker/stay.go` | 10 s, and 1 s once the worker stops. |
| A lease's calls share the count of late answers. | `worker/clearance.go` | See below. |
| A question before a call is not given up while the lease is renewed. | `worker/clearance.go` | A call that has a slot gives it back as before. |
| A probation that takes no room from others waits for its home. | `worker/probation.go` | |

Python's workers are the Go worker. TypeScript has its own, with the same rules for renewals, links, remote steps, lateness and probation.

**Lateness.** A call used to find out for itself that its home is slow: each late answer made the next hold four times as long. Now a late answer to any call of the lease does that, for requests
that are sent after it has come and within a second. One stall so counts once, a prompt answer ends it, and the word holds only until 100 ms after it has come.
The bounds are the old ones. What is new is that the late answer may have been another run's.

## Slow or stalled

At first any commit of over 500 ms was a stall, and [a slow disk doubled leases](../bugs/TR3-a-slow-disk-doubled-leases.md). Only the last of these was built:

| a stall is | what follows |
|---|---|
| only a leader that does not run | A disk that hangs for 2 to 3 s costs every worker its lease. |
| a wait of over 1.5 s, which is about what a worker's lease survives | Commits of 2 s still stretch leases by a third, and those of 3 s double them. |
| a long wait, whose time is given back if the commit comes soon | The clock would leap, and so run faster than real time between two stamps. |
| a wait of 500 ms more than the slowest of about the last 30 s | The first slow commit is left out, and those like it count. |

The price is that a second hang within those 30 s counts against leases, for as long as the first lasted. A freeze is never taken for a slow commit, since waits are counted in ticks.

## What was measured

    tidewell bench FILE --nodes 3 --partitions 100 --workers 60 --generator-cores 0 --drain 70s

The file has waits of 4 to 16 s, and 4,000 bookings a second for 35 s, or 8,000 for 25 s. The build had counters added. Each column is one run on eight cores, with no stolen time,
and every audit that was reached passed. **The rates are no fair timing:** the machine's other cores were full, and a step's CPU varied by half between runs with like counts.
The later builds also have the window, the beat and the claims of the same days, which lower the counts too.

| for one booking | 2 partitions, 2 workers | 4,000, before | 4,000, after | 8,000, before | 8,000, first rules | 8,000, with the ping's | 8,000, all |
|---|---|---|---|---|---|---|---|
| step commands | 5.08 | 5.11 | 5.10 | | 5.28 | 5.11 | 5.16 |
| activations, of two at most | 2.00 | 2.08 | 2.00 | | 1.86 | 1.70 | 1.50 |
| yields | 0 | 0.09 | 0 | 2.9 | 0.03 | 0.001 | 0.001 |
| activations on probation | 0 | 0.005 | 0 | 4.2 | 0.02 | 0.0001 | 0.004 |
| questions before calls | 0 | 1.21 | 0.26 | 0.4 | 1.00 | 0.37 | 0.51 |
| polls | 0.01 | 0.61 | 0.03 | 0.5 | 0.73 | 0.58 | 0.39 |
| attempts given up | 0 | 0.23 | 0.01 | 14 | 1.67 | 0.06 | 0.78 |
| renewals | 0.001 | 0.21 | 0.19 | 0.2 | 0.25 | 0.22 | 0.30 |
| leases lost, in all | 0 | 12 | 0 | 3,475 | 50 | 1 | 23 |
| steps a second, measured phase | 20,200 | 18,600 | 18,800 | about 2,000 at the end | 23,300 | 18,500 | 13,800 |
| drained | yes | yes | yes | no | yes | yes | yes |

The run that did not drain is counted by the 200,000 bookings that were offered. A run whose signal has come before its wait needs one activation.

Few rules were run by themselves, and each has a test in simulated time instead. The ping's write took the attempts that were given up from 0.34 to 0.06, and the silent links from 396 to 173,
in one pair of runs whose rates were 12,900 and 18,500.

With 5 partitions and 1,000 bookings a second, the gaps in ms were these, in one run each:

| | killed | paused | isolated |
|---|---|---|---|
| before | 33 | 392, 772 | 410, 393 |
| after | 36 | 396, 390 | 394, 432 |

## What failed

- **The first fix of [ST1](../bugs/ST1-a-go-worker-never-gets-through-a-backlog-of-computing-calls.md) made code wait for a measurement every 60 ms.** On starved workers, 1.35 pieces a booking then waited, where 0.08 had.
  The measurement now runs beside the code.
- **We blamed that wait for all of 4.7 questions a booking.** But a question was also given up at the lease's end as it was known at the asking. With answers of over 1.5 s, few were ever heard.
- A clock that stands went back by its allowance for drift. The replica's own tests found that.
- A clock that stands whenever an entry is old was not built: under a steady delay it would never take a dead worker's runs.
- To keep the lateness through a prompt answer would spare most questions that are left at 4,000, where answers straddle 100 ms. It would also let calls begin later on a link that is well again.

## What stands in the way

At twice the load, the rate was between 68% and over 100% of that at 4,000, so **85% is not shown**. The slow runs had commits of a second, which waited for the collector, a core or the disk.
A node then sends nothing for 370 ms, or its leaders hear no majority and warn their clients, who leave it and send their calls again. Nothing tells that from a freeze or a cut in the time that failover allows.
So the rest must come from less work in flight. A cheaper way to leave was not built: one call for each partition goes ahead, and the others follow only if another node leads.

A renewal still shares its forwarding link and the loop's inbox with other calls, and takes as long as they do. Beyond 2 s its worker is unsure of the lease for a part of each second, and begins no code then.
