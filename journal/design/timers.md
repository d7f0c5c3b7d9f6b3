# Timers, and who wins a wait

Every booking sets a timer, seven in ten lose to a signal, and 500,000 may come due at one instant. A timer must never
fire early, a wait must have one winner, and a wave of timers must not hold up new bookings.

## The view picks the winner

A wait is an open step in the run's row. Whatever ends it appends the event there and then, with no worker involved, and
makes the run ready. A place is written once, so there cannot be a second winner. A run is on the agenda once, at the
earliest of its times, be that a timer, a retry, a delayed start or the back-off after a panic.

The winner depends only on stamps, and not on how far behind the agenda is:

- A signal, a child's end and a cancel first fire the run's timers that are due. So a signal stamped at or after the
  deadline loses, even in the middle of a backlog. It is kept for a later wait.
- A signal that is kept remembers its stamp. A booking's deadline counts from its arrival, so after an outage a wait may open
  when both the deadline and a signal are in the past. The signal wins only if it came first.

Stamps are rounded down to the millisecond, so a delay ends one millisecond after its stamp plus its length.

## A wave

Each entry fires a capped share of what is due. The leader now sets it, as [backlogs.md](backlogs.md) tells; this section
is from when it was 256 rows, and 8 more for each command in the entry. `BenchmarkTimerWave` has
100,000 timers, one partition's share of the storm, come due at once, after a flush. Two runs on a busy machine:

| | entries | µs a timer | median entry | slowest entry |
|---|---|---|---|---|
| first | 391 | 5.7 | 1.3 ms | 13.4 ms |
| second | 391 | 7.1 | 1.4 ms | 7.6 ms |

So the views turn the wave into ready runs in 0.6 to 0.7 s, and while they do, a command that shares an entry with it is about 1.4 ms
slower. Workers' leases were on the same agenda at first, and [now have their own](../bugs/bugs.md#a-dead-workers-lease-ended-only-after-a-wave-of-deadlines).

The first design had a claim take due timers straight from the agenda, which would save a write of the row. But then a
timer would not be recorded until a worker came, a paused run's waits would not end, and a run that is held would need
another way to hear of its timer. It was not built.

## New work and backlog take turns

Each workflow has two lines, one for runs that were never claimed and one for the rest, and its queue is a third supply. A claim
divides its limit equally among those that have work, and gives what one leaves to the others. For a claim with room for only one,
the first supply is picked by scrambling the partition's counter, which needs no state. With a fixed order,
`TestNewWorkAndBacklogTakeTurns` fails.

## Cron

A schedule is a row on the same agenda. Its next time is counted from the moment it fires, so an outage is made up for with one
start at most. Setting the same expression again keeps the next time, or a program that sets its schedules as it starts could
skip a run that was due. Times are in UTC only: the parser would read a zone's rules from each node's own files, and replicas
could disagree.
