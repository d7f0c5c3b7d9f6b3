# Schedules in a time zone

A freight marketplace, built as a new user would, wanted invoices at 02:00 in Chicago. Zones were refused. Its way round, an hourly
schedule that checks for hour 2, took 11 lines and skipped 14 March, which has no such hour. And a restore started every tick that
a frequent schedule had missed.

## Who knows the zone

Replicas must agree, and their builds' zone data need not. So the leader looks the zone up, and the views see only what it logs.

| where the offsets are logged | verdict |
|---|---|
| In the command, as first proposed | The leader would have to encode the command again. An idempotency key's fingerprint covers the effects, so a retry at a leader with other data would be another request. A client could send offsets of its own, and a listing would have to strip them. |
| In the entry, once for each zone that its commands name | Chosen. The command stays the client's bytes. A zone that the entry lacks is refused by the views as unknown. |

The data is the IANA's, embedded in `partition/tzdata`, which the views cannot import. `time/tzdata` would need no copy of the file, but
`LoadLocation` prefers the machine's files. Those may be years old, may differ from leader to leader, and know names such as `localtime`.
The price is 400 kB in the repository, which must be generated again for each release. It was first Go's copy, [which was a year old](../bugs/zones-under-test.md).

## A small row

| what a row keeps | bytes for Chicago | verdict |
|---|---|---|
| Each change for a hundred years | about 1,000 (204 changes, estimated) | 100 MB for 100,000 schedules, written again at every tick. |
| A reference to a shared row | about 10 | Not built. Such rows belong to no slot, so splits must copy and count them, and each tick reads one more row. |
| The POSIX rule from the file's end | 22 | Not built. Go does not expose it, it needs a parser in the views, and it cannot say Morocco's or Palestine's changes. |
| Changes that come year after year, folded into one | 38 | Chosen. It loses nothing, and needs no other row. |

A folded change comes on one day of the week, within seven given dates, at one time in UTC. That covers "the last Sunday", "the
Sunday on or after the 2nd" and Lord Howe's Sunday morning, which is Saturday in UTC. What does not fit is a change of its own.
Without their names, 95% of the 598 zones take up to 42 bytes, and the largest takes 1,225. A listing has only the zone's name.

The offsets begin with last year, so that a schedule can be set again while it makes up missed times. One that is further behind keeps its old offsets.

## The rules

- A skipped time runs at the end of the gap, and a repeated one the first time. Both are one rule: *run when the highest reading of the clocks so far
  reaches the time*. Several times in one gap have one instant, and so one id and one run.
- An expression for all 24 hours runs when the clocks show its time. Under the first rule `30 * * * *` would have an extra run in
  spring, and none for two hours in autumn. In Lord Howe, whose clocks move by half an hour, `0 * * * *` has a gap of 90 minutes twice a year.
- The proposal was that fresh offsets keep the next time. As an instant, that bills twice: if 02:00 moves from 08:00 to 09:00 in UTC, the kept
  08:00 runs, and the next 02:00 is an hour later. So the *reading* is kept.
- A restore from before such a refresh brings the old offsets back, and their instants have other ids. That is as for a changed expression.
- `ScheduledAt` reads the id. A field in the run's row would also serve the hashed ids of odd names. But it would be missing from runs from before
  the raise and from a night that is made up by hand, and would have to pass through notices, activations and the thin protocol.

## Only the latest

When such a schedule comes due, it moves on to its last time that has come. An interval does that by division, and keeps its phase, so a
restored history has the ids and keys of the lost one. An expression halves the range: a year of missed nights takes 87 µs, and a
frequent one would otherwise walk through half a million minutes in one entry. The times of replaced expressions count too, so setting the option ends a catch-up.

## What it costs

`keelson dev` and its client shared three cores of a busy machine. There were 200 callers, and each figure is from one run.

| | 10,000 schedules | 100,000 |
|---|---|---|
| set from Go, in UTC and in Chicago | 0.44 and 0.40 s | 3.7 and 3.2 s |
| set from TypeScript and from Python, again | 0.78 and 0.61 s | 4.5 and 5.0 s |
| list from Go, in UTC and in Chicago | 0.07 and 0.08 s | 0.61 and 0.51 s |
| list from TypeScript, Python and the command line | 0.09, 0.12 and 0.12 s | 0.68, 1.04 and 0.85 s |
| a page of 1,000 over HTTP | 12 ms | 7 ms |
| a backup, in UTC and in Chicago | 420 and 432 KiB | 3,620 and 3,956 KiB |

100,000 schedules for one minute in Chicago had all started their runs 4 s later. A next time takes 1.5 µs in Chicago, and 8.5 µs in
Gaza. A leader's first look-up of a zone takes 0.8 and 4 ms on its loop, once in a term.

## Tests

A year in Chicago, Lord Howe, Santiago and Casablanca is compared with a walk through every minute, which has another parser and Go's own zones.
Every zone's noon is checked around each change for a hundred years. The fuzzer's `TestSchedulesInZones` takes twelve schedules through the
changes of 2027, with crashes, splits and restores, and demands exactly the runs of such a walk.
