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

## Sharing a turn in the client

A round trip takes 0.5 to 3 ms under load, which still caps a key. So a client asks for one turn for all of its
readers of the key, and they hand the value on among themselves as each sends its command (`driver/turn.go`). A
round of turns then takes one round trip for each *client*, at any rate. Combining in the client without turns was
not built: four workers would each undo the others' whole chains.

## Second legs

A step whose key is in another partition goes through the relay, and is two commits old when it arrives. On a key
that changes in every entry it never wins, and if it took a turn it would hold up the rest for those two commits.

- *Sending every such step straight to its site* needs a record there that outlives any frozen worker, and a way to
  cancel a step that home has not heard of. It was not built.
- *Having the leader order relayed swaps by their turns* would block a relay channel behind one key. Not built.
- **A visit**, which is what we have: the first attempt goes through the relay as ever. If it loses a conflict, the
  site keeps the step open for 1.5 s, and the worker sends further attempts straight there, taking turns. Home only
  sees a step that is still out. No row means no attempt is accepted, so nothing has to be remembered afterwards
  (`workflow/visit.go`). A second leg on a busy key thus takes five commits, and is the slowest kind of step.

## What it gave

At 16,000 bookings a second, one partition applied 22,000 commands a second and refused 14 to 19 of them, for any
reason. [docs/benchmarks.md](../docs/benchmarks.md) has `hot.json` with each design, and with the guarded add.

## Wrong guesses

A turn first ran out after 20 ms, and a client shared it for 2 ms, on the thought that a lost turn should cost
little. With that, `sprint.json` did not drain on a machine that was overloaded by other work. A round trip there
is longer than 20 ms, so turns must have overlapped, and each lost swap adds to the load. The same version crashed a
worker in another run, so the cause is inferred and not shown. Now a turn lasts up to 250 ms, is shared by all who
were waiting when it came, and is handed back if it goes unused.
