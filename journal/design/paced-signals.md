# Paced signals

## The problem

A node that was short of cores did a tenth of its steps while signals came faster than it could work them off (KN25). Signals come as fast as clients like, and each reads a sleeper
from disk. They filled all four entries in flight, so a step took 1.1 s. [The window](window-of-steps.md) allows about 768 steps in that time, and the queue's
three quarters for steps meant nothing, since so many never waited. The woken runs grew cold again, and were read and written twice. Where the host also stalled, leases lapsed.

Without signals, the node below drains about 15,000 steps a second. A whole wake-up is a signal, a claim and about two steps.

## The options

One node on one core, with 1 million sleepers, a thirty-second of the caches of 8 GiB, `read_ms` 0.5, and 6,000 signals and 300 bookings a second for 30 s. The machine was crowded.
Each row is one run, which was stopped before its audit, so trust only large differences.

| | bookings ended in 30 s | p99 to reserve in most seconds, ms |
|---|---|---|
| before, twice; both had seconds without a step | 9,748 and 6,481 | 2,000 to 7,000 |
| [the window grows](../alternatives/window-grows.patch) with the other commands that wait | 24,041 | 1,600 to 3,000 |
| signals share the credit of pushes and starts | 89,844 | 500 to 900 |
| a signal for each step, at any deep backlog | 43,695 | 500 to 1,000 |
| a signal for two steps, at any deep backlog | 79,218 | 300 to 700 |
| **a signal for two steps, while the woken runs are a deep backlog** | 88,220 | 320 to 820 |

Other tests shared the cores during the two runs of the first row, so those are too low. With 12,000 signals a second and no such company, the old build ended 9,404 in 30 s.

We first guessed that a larger window would do, since it gives steps their share of the entries. But the entries stay as long, and the runs as cold.

**A signal that is held can lose to its run's timer**, which is why earlier designs paced none. So the rule is the narrowest that works. A backlog of jobs, starts or timers holds no signal,
and nor does a leader with time to spare. The credit comes from all steps, and not from the claims of the workflow that is behind. A signal does not name its workflow, so one slow worker
could otherwise hold up the whole namespace's. Clients take turns at the gate, so a modest one passes.

## What it gains by itself

The same with 3 million sleepers, a sixteenth of the caches and 5,000 signals a second for 40 s. One run each, and both passed their audits. Before is `d76c81d4`, and after is `48bbe631`
with the other commits of that hour, which were not measured apart. The first three rows are of the last 30 s.

| | before | after |
|---|---|---|
| steps a second | 1,768 | 6,432 |
| p99 to reserve, ms | 11,665 | 655 |
| reads for a wake-up | 9.05 | 1.25 |
| longest gap, ms | 5,338 | 269 |
| p99 from a signal's due time to its run, s | 36 | 29 |
| bookings declined, which a timer that won would raise | 4,363 | 4,363 |
| stolen | 1.9% | 2.1% |

**The backlog as a whole is hardly gone sooner**: after about 63 s, against about 68. The core is the limit. The backlog waits in the clients in place of the store, and other work goes on beside it.

## What is left

- It has not run at full size. In `overload.json`, signals are just under half of the steps, so the gate may hold some if the woken line gets deep.
- A client's held signals take the room of its other writes, as they did while they waited in the leader's queue.
- Signals that share a command with other effects, and those that steps send, are not paced. A flood of cold puts can still make entries long.
- The simulator's lines never have 1,024 woken runs, so half of its seeds draw a backlog of 0 to 2 (`simulation/pacing.go`). They show that held signals break no promise. Only `partition/signals_test.go` checks the pace.
