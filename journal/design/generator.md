# The benchmark's generator: its freeze, its lateness and its CPU

The generator was 9 to 12 ms late at its p99 at the peak, which counts as time to reserve, and took 1.55 of 32 cores. Behind a slow
cluster it could also freeze for half a minute.

## The freeze

Each unanswered request held a goroutine, up to 400,000 of a kind, and each made and canceled a context under one parent's mutex. Go's
collector is quadratic in the length of such a line, and collections took up to 28 s. A prototype shared 1,024 contexts, allowed
40,000 requests, and gave a backlogged generator all threads. By its figures the longest gap fell from 29.4 to 2.0 s.

One bound for all would let a dead partition stop every arrival after about 12 s. So each partition has its own senders and a backlog of
plain numbers, and the pacer never waits. A test holds that.

The freeze did not come back for us even with the old code: with all nodes paused during 240,000 arrivals, on 7 cores, both
generators went on, once each. The p99 to reserve was 65.8 s before and 60.0 s after. But generator lag rose from 0.4 to 31 s, since
requests now wait in the backlog, where they had waited inside the client. So a large lag means either a starved generator or a
partition that is far behind, and the run's warning names both.

## The lateness

The first guess was Go's scheduler: two busy threads poll the timer only every 10 ms, which fitted the 9 to 12. That was wrong, since more threads changed nothing.
Nor was it the collector, which ran once or never. `/proc/PID/task/*/schedstat` gave the answer: **the generator's threads waited in the
kernel's run queues for longer than they ran.**

Each row is one change from the first. The load was the sprint's booking at 4,000 a second for 5 s, with 3 nodes, 2 partitions and 2
workers, on 7 cores of a crowded machine. The variants ran in turn, two or three times, and the first five times. None of this was repeated at full size.

| change | lag: p50, ms | p99, ms | cores used | threads waiting for a core |
|---|---|---|---|---|
| none: all cores shared, a tick of 0.1 ms | 0.18 to 0.37 | 4.1 to 7.8 | 0.55 to 0.59 | 0.82 to 1.01 |
| five threads in place of two | 0.21 to 0.27 | 5.5 to 5.8 | 0.67 to 0.68 | 1.72 to 1.85 |
| a scheduler's slice of 0.1 ms | 0.18 to 0.25 | 3.4 to 5.8 | 0.62 to 0.63 | 0.76 to 0.84 |
| nice -15, which needs privileges | 0.13 to 0.16 | 2.5 to 3.5 | 0.70 to 0.74 | 0.43 to 0.51 |
| a tick of 0.5 ms | 0.58 to 0.59 | 6.6 to 7.2 | 0.52 to 0.54 | 0.89 to 0.90 |
| a tick of 1 ms | 0.89 to 0.96 | 5.2 to 6.6 | 0.46 to 0.47 | 0.75 to 0.83 |
| **one core of its own** | 0.10 to 0.13 | **0.6 to 2.0** | 0.49 to 0.58 | 0.06 to 0.10 |
| two cores of its own | 0.08 to 0.10 | 0.3 to 3.8 | 0.64 to 0.73 | 0.06 to 0.16 |
| two changes: one core, and a tick of 0.5 ms | 0.34 to 0.38 | 0.9 to 1.8 | 0.40 to 0.48 | 0.05 to 0.07 |

We chose cores of its own. The cluster loses them, and on these 7 cores the p99 to reserve gained nothing: 42 to 57 ms with one, against 31 to 47 in turn with it.
So the generator gets only what its load needs, and none on a machine with under 8 cores. The cores are kept only from the benchmark's other processes: in six
later runs, with more work of strangers on the machine, the lag's p99 was 2.0 to 5.2 ms.

## The CPU

Little of it is the harness's. In a profile at 8,000 bookings a second, 51% was inside the SDK's `Push` and `Send`, 13% in its writes to sockets, and 10% in Go's scheduler.
The pacer had 7%, and drawing the order 5%. Of the first part, JSON was 11 points, and the searches of the stack 9.

The harness can only send more at each wake-up, and the table shows what that saves: 7% at 0.5 ms, and 18% at 1 ms. A tick adds about half its length to
a latency, so pushes have 0.25 ms, and signals and reads 1 ms. That mix was not timed by itself, and nor was using the warmest idle sender first.

## Still open

Two later trials had a load average near 90 on the 32 cores, so they settle nothing. On shared cores, a small `zone-loss.json` had a lag of 12.6 ms with the old
generator and 25.1 with the new, once each. At the peak's rate, with two cores of its own and a cluster that was far behind, the lag was 8.8 ms.

## At full size

Two cores were a wrong guess, drawn from a small machine. In [`sprint.json` on 32 cores](../runs/sprint-at-format-6.md), the generator's p99 lag was 22 to 51 ms with two,
16 to 17 ms with none of its own, and 2.0 to 5.9 ms with four. It now gets four. The harness still takes about 2.9 cores in all, and above about 41,000 bookings a second the generator shares all cores again.
