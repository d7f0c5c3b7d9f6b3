# Swaps on a busy key

A booking reads its truck's capacity and swaps it. Between the read and the commit lie several milliseconds, and any
other swap that commits in that time undoes it. So a key passes one swap for each commit, however many want it. The
busiest truck of `peak.json` is wanted 300 times a second, which is 1.9% of all bookings, so that key alone decides
the p99. In `hot.json` it is wanted 1,500 times a second.

## Plain retry

This is the `baseline` commit: a conflict returns the current value, and the step runs again, backing off after four
losses. It never drained `sprint.json` ([baseline.md](baseline.md)). The losers come back in every entry, so the
entries grow, commits slow down, and the next busiest trucks go over the edge too.

## Turns at the leader

A reader that has lost a conflict says so, and the key is then *busy* until readers have not met on it for 10 s.
Readers of a busy key are answered one at a time. Each gets the value that the commands on their way through the log
will leave, and swaps on that value, not on a version. Its turn ends when its command reaches the leader, so
swaps are a round trip apart and not a commit. The log still judges every one (`partition/turns.go`).

Turns are only for keys that have seen a conflict. Giving them to all would put every transaction that reads one
shared setting in a single line.

Nor are they for readers that need the key's version. Those get one win for each commit, and
[only a few of them try at a time](../bugs/bugs.md#losers-on-a-busy-key-kept-a-slow-cluster-slow).

## Sharing a turn in the client

A round trip takes 0.5 to 3 ms under load, which still caps a key. So a client asks for one turn for all of its
readers of the key, and they hand the value on among themselves as each sends its command (`driver/turn.go`). A
round of turns then takes one round trip for each *client*, at any rate.

## Second legs

A step whose key is in another partition goes through the relay, and is two commits old when it arrives. On a key
that changes in every entry it never wins, and if it took a turn it would hold up the rest for those two commits.

- *Sending every such step straight to its site* is faster, but [cannot be fenced cheaply](steps-across-partitions.md).
- *Having the leader order relayed swaps by their turns* would block a relay channel behind one key. Not built.
- **A visit**, which is what we have: the site keeps the step open for 1.5 s, and the worker sends its attempts straight
  there, taking turns. Home only sees a step that is out. No row means no attempt is accepted, so nothing has to be
  remembered afterwards (`workflow/visit.go`).

At first a visit began only when a relayed attempt had lost, and a second leg on a busy key took five commits. Now the
step's read is told that the key is busy. The worker drops that attempt, asks home for a visit, runs the code again with a
turn, and is answered by the site: two commits. In `hot.json`, shortened as below, the p99 of `second_leg` fell from 25.6 to
13.3 ms (one run each).

## All four, side by side

`04d7d0b` has the rivals, under `KEELSON_RIVAL=retry` and `combine`. In *combining*, a worker's readers of a key hand the value
on as they do with a turn, and its next chain starts when the last is answered, but the leader does nothing. In both, a second leg
that has lost still gets a visit. The machine and the shortened files are those of [steps across partitions](steps-across-partitions.md).
Times are p99 in milliseconds. `reserve` is split by how often the booking's truck was wanted, with a patch to the benchmark that was not kept.

| | time to reserve | `reserve`: over 200 a second | under 10 | `second_leg` | its worst | healthy |
|---|---|---|---|---|---|---|
| peak, plain retry | 1,131 | 8,450 | 12.5 | 1,384 | 11,294 | no |
| peak, combining | 23.3 | 45.9 | 11.5 | 24.3 | 62 | yes |
| peak, turns | 22.1, 26.0, 17.0 | 10.8, 13.0, 9.2 | 11.8, 13.7, 9.0 | 18.3, 21.5, 14.8 | 57, 38, 41 | yes |
| peak, guarded add | 19.8 | 7.9 | 9.2 | 15.9 | 40 | yes |
| hot, plain retry | stopped after 25 s, with 93,687 in flight | | | | | no |
| hot, combining | 51.7 | 115 | 6.4 | 75 | 1,987 | no |
| hot, turns | 12.8, 13.7, 12.8 | 7.6, 7.4, 6.8 | 7.0, 7.1, 6.9 | 12.0, 12.3, 12.4 | 43, 25, 42 | yes |
| hot, guarded add | 11.1 | 5.5 | 5.3 | 9.8 | 32 | yes |
| hotter, combining | 422 | 490 | 8.6 | 692 | 4,701 | no |
| hotter, turns (at `afc19bd`, being profiled) | 20.6 | 11.8 | 7.7 | 15.6 | 34 | yes |

*Hotter* is hot with a skew of 1.85, at which the first truck is wanted about 5,000 times a second. Turns stay. Combining does
well enough at peak, but under more pressure the workers undo each other's whole chains.

With turns a busy key's `reserve` is no slower than a quiet one's, to within 0.6 ms at the p99, until the key's partition is itself
the busiest by far. We had expected the round of turns to show, and so did not build a faster hand-over. What the swap costs against
the add is the read, on every key alike: 0.2 to 1 ms at the median at peak, and 1.8 ms in hot. A claim that brought the value could save that, but
it would have to guess which keys the code will read. That was [built later](prefetching.md), for workers in other zones.

## What it gave

At 16,000 bookings a second, one partition applied 22,000 commands a second and refused 14 to 19 of them, for any
reason.

## Wrong guesses

A turn first ran out after 20 ms, and a client shared it for 2 ms, on the thought that a lost turn should cost
little. With that, `sprint.json` did not drain on a machine that was overloaded by other work. A round trip there
is longer than 20 ms, so turns must have overlapped, and each lost swap adds to the load. The same version crashed a
worker in another run, so the cause is inferred and not shown. Now a turn lasts up to 250 ms, is shared by all who
were waiting when it came, and is handed back if it goes unused.
