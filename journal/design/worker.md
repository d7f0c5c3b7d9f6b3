# The worker: replaying a plain function, and letting go of it

A workflow is an ordinary Go function, two million of them wait at once, and none of those may hold a goroutine. So
the worker must stop a function in the middle and run it again later, and know at every moment whether it may start a
step. The engine is `internal/client/worker`. [fencing.md](fencing.md) has the partition's side of leases.

## Leaving a function in the middle

A step that finds its run yielded or lost calls `runtime.Goexit`. An error would let the code go on past a step that
has no record, and a panic can be swallowed by a `recover` that was meant for something else. Neither was built. The
price is a new goroutine for each activation, and that deferred functions run at each yield, so a step in one only exits
again. For the same reason a panic in a step's code is caught by the engine, before the workflow can see it.

A step in a deferred function must not be recorded while the workflow itself is panicking, so each live step looks up its stack for a panic.

## Nothing goes live until the whole history has matched

Comparing each step with the history at its place is not enough once there are branches. One branch can commit while
another has yet to find that the code has changed. So a step without a record stalls until every recorded and open step
has been asked for, and if all branches stall, that is the mismatch. The one rule also catches a branch that was removed,
a parallel step that became a plain one, and a step added before a recorded join.

## Idempotency keys, and why version markers have no number

This design charged customers twice, and [has been replaced](deploys.md).

The key is the first 16 bytes, in hex, of the SHA-256 of: namespace, run id and branch, each ended by a zero byte; the
step's number in four bytes, big-endian; the incarnation.

If a version marker took a number like any step, then deploying one would shift the place of a call that had been made
but not yet recorded, and it would be made again under another key. So markers live in a branch of their own, `4.v/`, and
replay does not insist on them, which also lets code drop a marker while runs that have it are alive. A new *step* in front
of such a call still shifts it. We know of no way to tell that the last holder had got that far.

## Errors that survive the history

`errors.Is(err, ErrFull)` must hold at a replay and in another process. A registry of sentinels is one more thing to
forget, and type names change with a rename. A failure records the text of each error in its chain, and matches by that.
Two sentinels with one text are confused, and `errors.As` does not work. The first execution gets the decoded form too,
so both show in the first test, not after the first crash.

## Credit

- Each lease has its own. With one pool, runs that are stuck on a dead partition would stop the claims on all others.
- A run lends its credit back during an outside call, and calls have their own bound. One step name gets at most half of
  what is free, so a gateway that hangs does not keep other services from being called.
- A call without a slot, or a commit after 32 conflicts, is put off with a durable timer. That is marked as no attempt,
  or overload would use up `MaxAttempts` and fail bookings that were never tried. The delay is half the time since the
  run's last step, from 0.5 to 30 s, so that a long outage does not cycle every run through memory each second.
- A timer or back-off of up to 250 ms stays in memory, but only while half the credit is free: see [short-waits.md](short-waits.md).

The other numbers were reasoned, not tuned.

## CPU: the aim of 40 µs a step was not shown

One worker process ran a five-step booking at 20,000 steps a second against three nodes and five partitions, with JSON
payloads, a 1 s wait, and a 100 ms sleep in place of the gateway. The machine was badly overloaded (load 40 to 65 on 32
cores), and the figures fell as latency rose, since slower commits make larger batches.

| variant | CPU a step, in each run of 6 s |
|---|---|
| as it is | 64, 62, 59, 66, 81 µs; 43 allocations, 3.4 KB |
| stack grown once, at the goroutine's start | 57, 74, 49 µs |
| the same, with `GOGC=400` | 53 µs |

We had guessed that stack growth would matter. It was 5% of the profile, and 3% with the trick, which was dropped. The
profile is flat: scheduler 9 to 18%, garbage collection 13% (6% with `GOGC=400`), system calls 8 to 11%, JSON 8 to 13%.
[client-cost.md](client-cost.md) measures it again, with the real booking.

## keelsontest

It runs a whole node on a file system in memory, so there is no second implementation to drift. Starting one took 9 to
23 ms, and a skip to the next timer 5 ms, on the same busy machine.

- The clock skips only while the test is blocked in `Await` or `Sleep`. If it skipped whenever all runs waited, a timer
  could beat the signal that the test was about to send.
- A replica read the wall clock twice a second, which each skip would have waited for. A group of one now reads it
  whenever it is asked the time.
- A repeated run once lost an ended run: the environment raises retention, the node applied new settings only at its next
  tick, and the test had ended the run and skipped a day before that. Settings now apply before the next proposal.

## The tests can fail

Workers are killed and frozen as real processes, which signal themselves at each of 19 and 6 points of a run. Each of
these changes was tried, and broke a test: no lease check, no stall before going live, no giving up the lease at a stop,
a random part in the key, and no lending of credit during calls.
