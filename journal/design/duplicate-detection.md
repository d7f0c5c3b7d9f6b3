# Applying a request once

A client that gets no answer cannot tell a lost request from a lost reply, so it sends the request again,
perhaps through another node to another leader. An add, a push or a workflow step must still happen once, and
the retry must get the first reply. The records that make this so must not grow for ever, and forgetting one
must never let a request run a second time.

## The design

It follows RIFL (Lee et al., SOSP 2015), in `internal/core/view/session`. A client opens a session with each partition by
making up 16 random bytes, and numbers its commands. The reply is stored in the entry that applies the command,
so it is replicated, flushed and snapshotted with the effects, and there is no other path to keep right.

Three rules bound the records:

1. Each command says below which number the client needs no more replies. Those are deleted, and a straggler
   with such a number is refused.
2. Each command carries the time of its **first** send. One that has no record and is older than the retry
   window (10 minutes of log time) is refused as `too_old`.
3. A session is deleted when the window has passed since the latest first send of any command that it ran.

Why nothing runs twice: a reply disappears only by rule 1 or rule 3. After rule 1 the session row refuses the
number. After rule 3 every command that ran is older than the window, so rule 2 refuses it, and log time never goes
back. The argument does not need the client's clock to be right, only the same stamp on each copy. A clock that
is behind costs refusals, which carry the partition's time so that the client can correct itself. One that is
over 2 hours ahead is refused too, or it would keep its session alive for that long.

This is where it leaves RIFL, whose clients hold leases. Here a session needs no opening, no renewing and no
closing, so a first request takes one round trip, and an idle client costs no log entries.

- **A refusal is stored like any reply.** Otherwise a swap that was reported as "not applied" could be applied
  later by a copy that was still on its way.
- **`too_old` says "outcome unknown".** The partition cannot know whether there was an earlier attempt.
- **A poll that finds no work leaves no record**, so that it can be tried again under the same number. The price:
  a delayed copy of a poll that was answered as empty can still lease a job, which then waits out its lease.
- **A caller's own idempotency key** is a second record, found by the key and the command's slot, and kept for 24 hours
  by default. It holds a hash of the conditions and effects, so that the same key on another request is an error. It
  stores refusals too: a request that failed under a key needs a new key.

## What it costs

`go test ./internal/core/view/session -run '^$' -bench . -benchtime 500000x` times the records alone, around a command
that does nothing, on real files, without the flushes. Three runs on a very busy 32-core machine, 2027-01-04.

| clients | µs for each command, on each replica | allocations |
|---|---|---|
| one session, 64 commands in flight | 0.9 to 1.2 | 5 |
| one session, one in flight | 1.0 to 1.4 | 7 |
| 1,000 sessions, one in flight each | 1.7 to 2.3 | 7 |
| one session, 64 in flight, each with a new idempotency key | 5.7 to 6.9 | 11 |

For scale, a whole put to a known key, with its session, took 3.7 to 5.1 µs (`BenchmarkApply` in `internal/core/view`).

Sessions are cheap because a reply lives for about a round trip: it is inserted and deleted in the store's memory,
and reaches the disk only if a flush falls in between. A number above the session's highest needs no lookup. An
idempotency key costs about six times as much: it must be looked for on disk, and it and its row on the agenda stay.

I expected the scan that finds the replies to delete to dominate when each command frees just one. It does not:
the first two rows differ by 5 to 25%. So it was left simple. Since these numbers were taken, the session's row is
written once for each run of its commands in an entry ([apply-cost.md](apply-cost.md)).

## How it is checked

`TestNothingRunsTwice` sends copies in any order and at any time, from a wrong clock, with clean-up running late.
The model test of the whole machine repeats commands within one entry and across restarts, and the story
`testdata/stories/retry` walks the window's edge. Three bugs were put in on purpose: an off-by-one in the highest number,
no check of rule 1, and a session that ends 1 ms early. All were caught, the last only by the story.

## What it does not bound

A client that keeps a session alive and never raises its "done below" keeps all of that session's replies on disk.
The SDK always raises it. Nothing yet stops a hand-made client, just as nothing stops one that fills the disk with keys.
