# A step whose data lives in another partition

A booking's truck and its shipper are drawn independently, so with five partitions four of five announcements
append to a stream that is not in the run's home. The step's result and its effects must still be all or nothing,
whichever process dies.

## Three entries

1. Home checks the hold and the history's limits, marks the place as out, and puts the request in the relay's outbox.
2. The site applies the conditions and effects, or refuses them, and puts the outcome in its own outbox.
3. Home records the event, or keeps the refusal until the place is tried again.

After the first entry no worker is needed, and nothing can call the step back. So everything that would end or hand
on the run has to wait for the third. That is one rule in `save`, and not a check in each operation: finish,
continue-as-new and terminate only note how the run will end, and it ends when no step is out. Retention counts from
then. A run with a step out is not claimable, and does not show as paused, which in turn keeps a fork away.

The site keeps nothing about the step. Home keeps only its place and name: the result and the sent effects travel
there and back with the request. That logs them twice more, but a run with 256 branches out cannot grow a row of a
gigabyte. Sent effects leave from home, on success. If the site sent them, they could be overtaken by those of the
run's next step.

## What it costs

`BenchmarkBooking`, as it is and with the stream moved to the run's home. Three rounds, side by side, on a busy machine:

| the stream is | µs a booking on each replica, home and site together |
|---|---|
| in another partition | 103, 109, 111 |
| at home | 93, 103, 99 |

So the views spend about 10 µs on the detour, a tenth of a booking. That leaves out the larger costs, two more commits and
two trips over the network. They come after the reservation, which is at home, so they are not in the time to reserve.

The rival has the worker send the step straight to the site, which keeps a record of it. It saves two commits, but the
site cannot see the hold, so it needs its own way to fence a worker that wakes after the record is gone. It was not
built. These figures give no reason to yet; the latency of announce on a real cluster might.

## What is sent, and cannot be refused

The sender's step is already recorded when a sent effect arrives, so there is nobody to say no to.

- A signal is kept even if its run has not started, and even beyond the limit on unread signals.
- An effect that fails, such as an add to a key that holds no number, becomes a dead letter in the queue
  `keelson.undelivered`. At first it was a ready job, which could be seen only by leasing it, and did not say what had failed.
- A message that meets a bug is logged and dropped, since otherwise its channel would be stuck for good. A bug in a remote
  step's effects becomes a refusal, so its run goes on.

A message for a slot of the same partition skips the outbox. A slot's messages all go one way, so they stay in order.

## Children

Having a wait ask the child for its result would need no state in the parent. But a child that ended more than a
retention ago would be gone, or be another run with the same id. So the child tells its parent, which keeps the end
in a row until it ends itself. The row has a ticket that the message must match, so an end that is meant for a parent
which has since continued as new reaches nobody.

A child whose id is taken fails the parent's wait. Following the other run would hand a stale result, without a word,
to a parent that uses one id in every generation. A wait for a run that the waiter did not start, as in a fork, does
follow it, but cannot cancel it.

## How it is tested

`remote_test.go` lets cancel, pause, terminate, finish, a timer, a signal and a lease's end each strike at each of the
four stages, with every relay batch delivered twice. `TestRandomRuns` delays, repeats and cuts short the batches, and
checks that each effect applied exactly if its step was recorded; it has passed 1,000 seeds. Fifteen faults were planted
in the view, one at a time, and the package's tests caught each. These tests run the machines alone: they kill no process.
