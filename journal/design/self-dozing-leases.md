# Leases that doze by themselves

The wish was one lease for each worker at a node, so that leases do not cost workers times partitions. We kept a lease for each partition, and took away what it costs
while it holds no run.

## The problem

[The tour](many-partitions.md) already bounds the number of leases, and [an idle one dozes](idle-workers.md). But one run kept a lease awake for five renewals, and a run that found
it dozing waited for one more. With 256 partitions at 100 bookings a second, or with 1,000 workers, nearly every lease gets a run every few seconds and holds it for milliseconds.
So nearly all were renewed each second: by count, about 770 commands a second for 500 steps. The TypeScript worker had no tour, and kept a lease on every partition.

## Options

Only the last was built.

- **One lease at a node.** The worker renews with each node, and its leaders keep that worker's leases alive. But a worker may count on a renewal only if no other leader can have begun to
  count, and a deposed leader does not know that it is one. So each renewal must be confirmed by each group's majority, which is the cost again, or leadership must rest on a time-out,
  which nothing here does. Leases would also have to follow moves, splits and changes of leader.
- **One lease in the directory.** Its outage would stop all workers, or all recovery from dead ones.
- **Renewals in one batch for a node.** That saves messages, which share writes anyway, and no entries.
- **Every claim renews.** A frozen worker's parked claims would then keep its other runs from the living.
- **A lease dozes whenever it holds no run, and the claim that rouses it renews it.**

## How

A renewal with `rouse_ms` makes a lease doze by itself. The claim that ends a doze leaves 2.3 s. The worker renews only if it still holds a run when 1.9 s are left, and otherwise every 30 s.

A parked claim may be 30 s old, so the time at which it was sent is of no use to the worker. Instead both answers give the lease's end on the partition's steady clock. That never runs
faster than real time, so the new end comes at least their difference after the one that the worker counted on. The worker leaves out a sixtieth of that, as it does of the three seconds.
This is the assumption that [fencing](fencing.md) already made, over a longer span. Both numbers are in the log, so a retry, a late answer or a new leader changes nothing.
A claim in one half of a split renews nothing in the other, so the worker counts none that shows a split.

The partition counts up to 8 held runs, and the last to leave begins the doze. We first meant to look in `HeldRuns`, but a scan of that writes out the rows of held runs, which
otherwise never reach the store. A busier lease is not counted, and the agenda makes it doze if it finds it empty at its end. A count that is too high, as after a split, costs only that entry.

## What is left, and the price

- A lease that holds a run for long is still renewed each second. That is bounded by the runs that are held, and a partition's renewals share a moment. It is not bounded by the nodes.
- An idle lease costs a renewal and two claims in 30 s. There are about three for a partition, or some 25 for a worker, whichever is more.
- A run that a frozen idle worker claims waits 2.3 s, where it waited 1. With the 2.6 s until a quiet connection is given up, that is within the promised five. [At first it was not](../bugs/a-frozen-idle-worker-kept-a-run-too-long.md).
- A workflow counts as served for up to 33 s after its last worker has died without runs. That was so only for workers that had been idle for 5 s.
- A lease is called spare at its next renewal, which may now be 30 s away.
- The SDKs of format 5 renew as before.

## Measured

Each figure is one short run on three nodes, on a crowded virtual machine that also held the workers and the load. Every audit passed. All runs also had the node's shared log and link,
so **we do not know what this change gains by itself**. The one run with those and without it, of 256 partitions on four cores, showed 2.0 cores, and was stopped before its audit.
Before all three changes, that workload was not even set up within 100 s.

| | cores | nodes' CPU | time to reserve: p50, p99, ms |
|---|---|---|---|
| 256 partitions, 100 bookings a second | 4 | 1.7 cores | 4.2, 11 |
| the same | 32, with a busy disk | 3.5 cores | 7.1, 81 |
| `sprint.json`, cut to 13 s, 5 partitions | 32, data in memory | 99 µs a step | 30, 82 |
| 100 partitions | the same | 154 µs | 130, 367 |
| 1,000 bookings a second, 5 partitions, 4 workers | the same | 3.0 cores | 6.5, 11 |
| 1,000 worker processes, and 4 threads in every process | the same | 3.4 cores | 8.2, 69 |

On 32 cores the 256 partitions miss the aim of two. Renewals no longer reach 0.5% of that profile, claims are 2%, and the gateway's intake is 2%. System calls are 25%, the scheduler 16% and apply 12%.

The benchmark's workers each report a hundred times a second. A thousand of them took 23 cores, mostly for that and its wake-ups, and the p50 was 258 ms. So the last row had them report twice a second.
One run with 400 workers, in which the nodes' disks and threads stalled, had a longest gap of 2,525 ms. That would fit a roused lease that ran out, and also an attempt that timed out.
Runs with 80, 120 and 1,000 workers had none over 200 ms. Such gaps were later traced to [an unanswered copy of a claim](../bugs/a-copy-of-a-claim-was-not-answered.md).
