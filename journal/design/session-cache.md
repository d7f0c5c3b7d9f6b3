# Sessions and their replies stay out of the store

Each command inserted a row for its reply, and a later one deleted it. A client numbers its commands across all partitions, and a partition
deletes by number without looking. So with five partitions, each reply cost one insert and five deletes. With the session's own row, that was 5.9 of
apply's 92 seconds in a profile of `sprint.json` at full size.

## The decision

`session.Cache` is an overlay of the store. It has the sessions that were used lately, each with a sorted list of the replies that the store lacks.
The rows are the same as before, but are written only for what a flush or a scan finds, or what is pushed out of 512 KiB.

- **A session knows the highest number that may have a row.** Above that, to finish with replies is to shorten the list.
- **A reply is encoded once.** The session and the leader's answer have the same bytes, in a block of 4 KiB that short replies share.
- **Nothing is undone**, since a session changes only after its command's fate is decided.
- **Work is counted as if there were rows**, and the digest takes one sum for each command. `TestNothingDependsOnWhatIsCached` holds both under random flushes, limits and restarts.

## What it gains

`BenchmarkOnce` is a command that does nothing. These are nanoseconds, in two runs in turn on a crowded machine. Its numbers have no gaps, so it leaves out the vain deletes.

| | before | after |
|---|---|---|
| one session, 64 commands at a time | 315, 302 | 80, 78 |
| one session, one at a time | 619, 552 | 94, 73 |
| 1,000 sessions | 631, 640 | 145, 109 |
| with an idempotency key | 2,277, 1,844 | 2,107, 1,847 |

The change came together with [flat decoding](flat-commands.md) and the outbox as a sequence. On one log of 10,000 short bookings, the three took `BenchmarkPeak`
from 237,900 instructions and 97.5 allocations a booking to 189,300 and 31.4, with the collector off.

## The options

These were only reasoned about.

- **Sessions as objects, and replies as a sequence**, need no new overlay. But each command would pay for an edit, an undo record and a search for each deleted number, which we put at 1,300 instructions against 550.
- **A reply in memory of the session's own** would keep no block alive, but the leader's answer would need a second copy.

## What is left

- An idempotency key costs as much as before: a row, and a chore for it. One chore for all of an entry's keys would halve those rows.
- A client that has thousands of commands under way overflows the cache, and its replies then cost what they did.
