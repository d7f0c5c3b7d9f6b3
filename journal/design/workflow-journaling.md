# How a run is stored

At peak a partition has 400,000 bookings asleep and starts 3,200 a second, on three replicas. Each booking's
state is changed nine times: claim, reserve, announce and its outcome, wait, signal, claim, charge and
finish. The prototypes had already shown that reads from Pebble, and not writes to memory, are what costs. So the
question was how few rows a run can be.

## One row, with tapes

A run is one row. Its input, its history and the hashes of its signals' keys are each a *tape*: bytes that grow
at one end, kept in the row up to 2 KiB and moved out in chunks beyond that. A booking never has a chunk, so waking
it is one lookup, and a run with 10,000 steps still rewrites no more than 2 KiB of history at a step.

Events are stored encoded as elements of `Activation.history`. A claim hands those bytes on without decoding them.
Only the leader does even that: the reply that every replica stores has just the run ids and epochs, and
`Machine.CompleteReply` adds the rest.

The rival is a row for each event, which is the same code with `tailBytes = 0`. `BenchmarkBooking` applies every
command of the booking to stores on disk, with 50,000 runs asleep, and times only the machines. Three rounds, the
variants side by side, on a machine that was busy with other work (load average 15 on 32 cores):

| µs a booking | on each replica | more on the leader |
|---|---|---|
| **in the row** | 103, 109, 111 | 6.8, 7.2, 7.4 |
| a row for each event | 109, 114, 111 | 19.7, 20.6, 19.9 |

The gain is smaller than expected. On a follower it is within the noise: inserting small rows under rising
numbers costs about as much as rewriting one growing row. The row wins where the history is read, by 13 µs, and that
is with only 50,000 runs. Neither flushes nor a store much larger than its caches were measured.

Those figures are for all views together: the queue, the key, the stream and the request records too. In a
profile no part stands out ([apply-cost.md](apply-cost.md) has the whole cost, and later gains). Loading runs is a fifth of the time, and saving them with their indexes another fifth.

## Each place once, without looking

The row has the next number of the main line and of each live branch, so a step is judged with no lookup. A join
drops its branches. That alone would let a late step of a dropped branch look new, so a branch counts as live only
while the place it began at is itself next. A step for a place that is already written gets that place's event, and
applies nothing.

## Operations change the row, and saving derives the rest

A run can be in the ready line, on an agenda, under a lease and in two lists. No operation touches those. `save`
compares the row with how it was loaded, and does what follows. So cancel, pause, a timer and an outcome cannot
disagree about whether a run is ready. The status is not stored at all.

One of the two lists holds only runs that are paused, failing or ended badly. A booking enters it only when its charge is retried,
and an operator finds the few such runs without passing over the millions that are well.

## What went wrong

The randomized test found a bug in its first run, on 11 of 40 seeds. When the first step of a branch was refused
by another partition, and the run then changed hands, the row still knew of the branch but the activation did not.
A new holder that did anything but a join there was refused. A claim now drops whatever its activation will not show.

The history's limit is checked before a step, but waits that are open in parallel can each end with a 1 MiB signal,
and refusing the winner of a wait would lose it. So the limit is soft for them, and a run that would no longer fit in
a message (12 MiB) is paused, with the reason, before a claim can choke on it.

## Forks

A fork copies the history before a step of the main line. Refusing only to *copy* compensations is not enough: a
fork from before the compensation would take the reservation for granted although it was given back, and on failing
would give it back again. The history does not say which step a compensation undid. So once the source has
compensated, it can be forked only from before its first call or step with effects. And a fork that copies any becomes their only
owner: see [bugs.md](../bugs/bugs.md).
