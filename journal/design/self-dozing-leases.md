# Leases that doze by themselves

The wish was one lease for each worker at a node, so that leases do not cost workers times partitions. We kept a lease for each partition, and took away what it costs
while it holds no run. All figures are from four cores of a crowded virtual machine, which also held the workers and the load, and each is one run.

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

A renewal with `rouse_ms` makes a lease doze by itself. The claim that ends a doze leaves 2.5 s. The worker renews only if it still holds a run when 1.9 s are left, and otherwise every 30 s.

A parked claim may be 30 s old, so the time at which it was sent is of no use to the worker. Instead both answers give the lease's end on the partition's steady clock. That never runs
faster than real time, so the new end comes at least their difference after the one that the worker counted on. The worker leaves out a sixtieth of that, as it does of the three seconds.
This is the assumption that [fencing](fencing.md) already made, over a longer span. Both numbers are in the log, so a retry, a late answer or a new leader changes nothing.
A claim in one half of a split renews nothing in the other, so the worker counts none that shows a split.

The partition counts up to 8 held runs, and the last to leave begins the doze. We first meant to look in `HeldRuns`, but a scan of that writes out the rows of held runs, which
otherwise never reach the store. A busier lease is not counted, and the agenda makes it doze if it finds it empty at its end. A count that is too high, as after a split, costs only that entry.

## What is left, and the price

- A lease that holds a run for long is still renewed each second. That is bounded by the runs that are held, and a partition's renewals share a moment. It is not bounded by the nodes.
- An idle lease costs a renewal and two claims in 30 s. There are about three for a partition, or some 25 for a worker, whichever is more.
- A run that a frozen idle worker claims waits 2.5 s, where it waited 1. With the 1.8 s until a quiet connection is given up, that is still within the promised five.
- A workflow counts as served for up to 33 s after its last worker has died without runs. That was so only for workers that had been idle for 5 s.
- A lease is called spare at its next renewal, which may now be 30 s away.
- The SDKs of format 5 renew as before.

## Measured

With 256 partitions on three nodes at 100 bookings a second, the nodes took 1.7 cores and the p99 to reserve was 11 ms. That run also had the shared log and link.
