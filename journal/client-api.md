# What the client's calls look like, and what its errors promise

## One method, in or out of a transaction

`Put` should be the same call on its own, in a transaction and in a workflow step. The trouble is results: an
add's sum or a popped job exists at once in the first case, and only after the commit in the others.

- Two sets of methods would double the surface.
- Returning a zero inside a transaction would be a wrong answer that looks right.
- So each operation takes a `Scope` (`client.With(ctx)` or a `*Tx`), and writes with an answer return a
  `Result`, which gives an error when it is asked too early. The price is `.Err()` or `.Get()` after such a write.

Inside a `Tx`, a swap is judged by reading, and the read becomes the condition. Passing the swap's own condition
on would leave a conflict ambiguous: did a read go stale, which another run mends, or did the swap fail, which
it does not? Now every conflict means "run again".

## Lists need no cursor for each partition

Keys, schedules, dead letters and runs each have one order over the cluster, so a page's last item is the whole
cursor, and a split cannot spoil it. Job numbers and creation times tie across partitions, so a page never ends
within a tie. Only a watch needs a position for each range of slots. Splits do not exist yet: the tests play one
by rewriting the layout between a driver and a real node.

## "Not applied" has to be earned

A node holds a command for 1.5 to 2 s while it looks for a leader. A driver that retries up to its deadline
therefore nearly always has a copy outstanding when that comes, and must say "outcome unknown" about a write
that a minority plainly refused. Reading the gateway showed that the first version would, and it also closed the old connection as soon as it
moved to another node, with the same effect. Now it skips an attempt that would probably be cut off, and lets
an old connection deliver its refusals. That gives up the last two seconds or so of a deadline, and only after
a refusal that took about as long. A command without a deadline, or one whose partition works on the new connection,
does not wait for the old one ([recovery.md](recovery.md)).

Over HTTP an unknown outcome is never a 503, since proxies repeat those. And unknown JSON fields are refused,
where the library's default drops them: a misspelled `ifVersion` would have made a swap a plain put.

## Cost

A profile of `keelson bench kv` on a busy machine showed about 16 µs of client CPU a put, with no hot spot: about
a quarter was garbage collection, half of that scanning 2,048 goroutine stacks for a very small heap. The
benchmark now raises its own GC target.

## A fault found by accident

Under a load of 150, tests that stop a node right after founding hung. A new replica has no witness, so it
waits to hear from all of its peers, and the stopped one had not answered yet. Founding now returns only when
every replica takes part.

## A first application, from the docs alone

With a fresh clone, the README, the guides and `go doc`, we wrote a library in a module of its own: loans with holds, reminders and fines, in 148
lines. It has keys, a stream, a queue, a transaction, and a workflow with two signals, a timer, a call and a limit for each member. It compiled at
the first try. On three nodes, a loan went on through `kill -9` of its worker and of the leader, and its fine was charged once. Then we made
the mistakes that people make, on purpose. The trouble was nearly all there, and most of it was silence.

| what we did | what happened | now |
|---|---|---|
| Borrowed a book that is not there, and returned `Get`'s error from the `Commit`, as the tutorial does | The step was tried for ever. | The step fails with `ErrNotFound`. |
| Looked at the worker's output meanwhile | It was empty. | A warning from the fifth failure on, at most one in 10 s for each worker. |
| Let an `Execute` time out | `unavailable, not applied`, of a run that was going on | `outcome unknown`, with the run's id ([bugs](bugs.md#execute-said-not-applied-of-a-run-that-it-had-started)) |
| Forgot a signal, or `Handle`, in a test | It hung until its deadline, and blamed the cluster. | It says what the run waits for, at its deadline or after 10 s of standstill. |
| Stored a struct with lower-case fields | `{}` was stored, without a word. | Refused, if no field at all is exported. |
| Joined a consumer group without naming streams | It waited for nothing. | Refused, unless the group has some. |
| Misspelled a signal | `accepted`, and no trace of it | `RunInfo.UnreadSignals`, as in the console |
| Wrote a member's fine in a book's step (the one mistake that was not on purpose) | The advice was `{1}/a and {1}/b`, which is wrong here. | It names the step, and the outbox. |
| Gave `TransactOnce` a key without braces | An error about `{keelson.once/k}/a` | It says what the key needs. |
| Sent a signal that carries nothing, from the shell | It wanted `{}`. | The payload, and a run's input, may be left out. |
| Wrote steps without a result, three of the four with code | `(struct{}, error)`, and `struct{}{}` at each return | `run.Commit` and `run.Call` |
| Pushed and signaled | `keelson.PushOptions{}`, though a step's options could be left out | All options that come last can. |

The last two saved no line, and 5% of the program's characters. Escape analysis shows that the options stay on the caller's stack.

**Which errors end a step** was the one hard choice. Trying for ever is the safe default for a `Call`, since a fix can be deployed and nothing is lost.
But in a `Commit` an add past its bound was final, while a missing key or a `Create` of a taken one was not, although all three are the data saying no.
Now they are alike, and the log checks the reads behind the "no" before it records it. The price: a step can no longer wait for a key by failing until
it is there, unless it returns an error of its own.

**The surface** hardly shrank: from 209 functions, methods, types, constants and variables to 205. `Client.Status`, `Client.Configure` and their four
types went, since they covered a corner of what the command line and `api` do for operators, and had already fallen behind on the settings. Five names
changed to say what they are about (`RunHistory`, `LimitUsage`, `DeadLetters`, `ScheduleInfo`, `Codec`), and counts in options are all `int`.
`StepEvent` and its phases are more than an application needs, but the benchmark and the fault tests watch workers through them, as a user's metrics would.

Left as it is: `Put` returns an `error` and `Append` a `Result`, so one must remember which needs `.Err()`. The rule is at least simple, since only a write with an
answer has a `Result`. And a struct with some fields exported still loses the others, as anywhere in Go.
