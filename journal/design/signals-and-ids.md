# Signals at a run's end, and ids that are used again

**The problem.** Keelson said "accepted" and then dropped things without a trace: a signal that its run did not read, a signal from an outbox to a run that had ended, an early signal
whose run never came, and a job whose run id was taken. A start on a taken id gave the existing run whatever its input, so `Execute` returned somebody else's result. Each
was a branch in the view that did nothing, and trying the SDK as a new user would found them. The rules are now in [signals.md](../../docs/guides/signals.md) and [run-ids.md](../../docs/guides/run-ids.md).

Only the chosen designs were built. The others below were rejected by argument, and have no numbers.

## Refuse what can be refused, and keep the rest in one place

A sender that is still listening gets an error. A late signal used to be `accepted: false`, as a duplicate is. A caller that checked only the error lost it, and a transaction
applied its other writes. It is now `RUN_ENDED`, and a start with another input is `ALREADY_EXISTS`. That is not `CONFLICT`, at which a transaction would run again for ever.

Everything else becomes a dead letter of `keelson.undelivered`. A table of its own would have needed a query, a merge across partitions in two SDKs, rights, a metric and a page, all of which dead letters
have. Keeping unread signals with their run would have made them vanish with it, and covers neither jobs nor runs that never start.

The bound is on number and bytes, and not on age. With a retention, the one lost payment of a quiet system would expire while nobody looked. With a cap, nothing goes unless there is a flood, and that is counted.

A job with the same input as the run that has its id is not undelivered: pushing twice with one run id is how users ask for one run. It is counted on the run.

## Signal-with-start

Temporal refuses to end a run that has signals which its worker has not seen, and steady signals can then keep it from ever ending. Here the end is never refused. A signal keeps its start, and the entry that ends the run begins the next.

Handing over without a limit would restart, for ever, a workflow that never waits for the signal. So a signal starts at most one run, and is undelivered if that one does not read it. Each run then uses up at least one signal.

A start and a signal in one transaction are not taken for a signal-with-start. That would have turned a repeated start, which is safe, into a second run.

## Mailboxes

A run may end with a thousand unread signals, or more from outboxes, which is too much for one command. Signals' rows used to be named by their run id, so a later run with the id would have found those that were
still to be moved. They are now named by a mailbox's number. Closing a mailbox is one row, and handing one over is none. Signals with a start have a second mailbox, so that a plain signal, which was meant
for one run, never reaches the next.

## Keys

The run remembered the keys that it had *accepted*, and forgot them at its end. After the end, the question is which it has *read*. So read keys and waiting keys are now kept apart, and the waiting ones go with their mailbox.
The answer is then right from the entry that ends the run, even while the mailbox is still being emptied.

Read keys pass to the next run of the id. The price is that a user who replaces a run on purpose cannot use a key again, and is told "duplicate". The other way, a late repeat would be read twice, and nobody would be told.

## A signal that does not decode

The view records a wait's winner without a worker, so the payload is in the history before any code has seen it. Taking the event back would break the rule that a place is written once. So a second step sets it aside, and
a third waits again. The event carries the signal's key and, for a relative time-out, its deadline. The booking waits until a fixed time, and so stores only the key.

## Uids

A run's uid is its first incarnation, which the row already has. Only a run that continues as new stores it apart. A child's uid follows from the step that starts it, so the parent records it at once, and its waits name it.

A run cannot end while one of its steps is out in another partition. Refusing to replace it then would have made that policy fail at random. So the new run waits in the old one's row, and begins in the entry that ends that.

A replaced run leaves the lists. Their rows have only a time and an id, and adding a uid would have cost every booking 16 bytes there.

## What it costs the booking

`BenchmarkBooking`, 2,000 rounds of 16 bookings, before and after 0e8e868 in turns, on a busy machine. Rows and their bytes were counted by a temporary counter in `Tx`.

| for one booking | before | after |
|---|---|---|
| rows written | 37.12 | 37.12 |
| bytes of those rows | 5,993 | 6,062 |
| allocations for 16, with the test's own | 4,382 | 4,366 |
| a replica's µs, in three runs | 55.6, 54.5, 52.5 | 55.6, 55.1, 53.8 |

## A wrong guess

The first audit in `TestRandomRuns` found signals that two runs had read. They were forks, which copy the waits of their source. The promise now says so.
