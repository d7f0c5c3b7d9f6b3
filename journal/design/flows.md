# Flows of deadlines, and retry budgets

All deadlines shared one agenda, in the order of their times. With the payment gateway stopped, timers waited 6 s behind
retries that could not succeed. A job lease that ended a second into a wave of timers was 11 s late.

## One index, with a scan for each backlog

A deadline's key now has its *flow* after its time: a hash of its workflow, of its workflow and step, or of its queue. One main scan handles all
flows that keep up. When it runs out of budget, the flow in its way is noted in the partition's head as late, and gets a scan of its own.
Scans jump over the rows of other flows, with one or two seeks for each millisecond that has any.

The booking has no new row, and its timer's key is eight bytes longer. A split needs nothing new, since both halves begin with the same head.

Three other designs were considered, and not built:

- **An agenda for each flow**, with an index of the agendas. Each timer would read its flow's row, each entry would rewrite some, and
  a flow would need a count of its rows to know when it can go.
- **A fixed number of agendas**, chosen by hash. Two workflows would sometimes share one, for good.
- **Moving overdue rows to a table of their own.** Other deadlines would wait until the whole wave had been moved.

## The retry budget

A late flow of retries has a token bucket, which is one time in the head. The rule is in the views, so both SDKs get it with no change.
The numbers are in [the limits](../../docs/limits.md#deadlines-and-retries). They were reasoned, and not tuned:

- A success earns more than a retry costs. With less, the rate could not multiply, and a backlog would drain slowly unless new calls kept coming.
- Calls that have failed three times have a flow of their own. Otherwise inputs that always fail would stand before every first retry.
- Retries get what timers leave of an entry's ration. With equal shares, timers were 25 to 76 ms late while the retries caught up,
  and over a second when the machine became short of CPU.

## Claims

The ration follows the leader's entries, and does not see workers that are short of room. A wave then fills the line of woken runs, in front of
any run that gets a signal. So a run that a late flow wakes stands in a line of its own, from which a claim takes only what room is left.
One claim in four gives it an equal share, so that it cannot be kept out. The leader's queue makes no such difference, since a step does not say what woke its run.

## What went wrong

With the gateway stopped, one second of each run had a p99 of 200 to 430 ms. We first put that down to the host. A profile showed the late flow's
scan: during a flush, the store offered the frozen layer's rows only once it had found a live row in the files, and so each scan walked all
the timers of several seconds that the layer had deleted. It now offers them as it passes each deleted row.

## Figures

One partition of three nodes and one worker, on a virtual machine of 8 cores, at 3,200 bookings a second. The gateway is stopped for 15 s, and later takes 5 to 9 s for 15 s.
Each cell is the p99 to reserve and the p99 of wake lag, in ms. Runs in which the host took a large share of the CPU away are left out: they were ten times slower even when undisturbed.

| | undisturbed | stopped | the 17 s after | slow | the 17 s after | charges caught up, s |
|---|---|---|---|---|---|---|
| before | 17, 10 | 44, 6,193 | 77, 6,226 | 50, 1,335 | 63, 2,998 | 11, 8 |
| before, again | 18, 11 | 43, 6,128 | 105, 5,800 | 51, 3,457 | 94, 4,391 | 8, 8 |
| **now**, one run | 18, 10 | 28, 16 | 55, 34 | 37, 20 | 87, 62 | 14, 10 |

With 96,000 timers at one instant, 200 leases that ended a second later were all handed out again after 0.15 s, and before after 12.9 s. The wave itself drained no sooner:
in 13.5 s against 13.9, with a p99 to reserve of 59 ms against 52. That pair is from before the line for backlogs. A worker still holds thousands of slow calls, and
sits out a short back-off in memory even when the budget is empty.
