# What the client's calls look like, and what its errors promise

## A request, and its twin in a transaction

The first API had one method for both: it took a `Scope` (`client.With(ctx)` or a `*Tx`), and a write with an answer returned a `Result`, since in a
transaction the answer exists only after the commit. We chose that to keep the surface small, and it was the wrong thing to save. Ten writes returned no
`error`, so no linter saw a dropped failure, and a write through the client looked just like one through the `Tx`. It is last seen at `3933419`.

Now a request takes `(ctx, client, ...)`, its twin takes `(tx, ...)`, and both end in an error. A twin's answer is a `Pending`. The price is some twenty more
methods, and a `_, err :=` where the answer is of no interest. Only `Counters` can add, and only a `*Tx`, not an outbox, is accepted by a write with a condition.

A step records a `Pending` as the number of its write, and the SDK finds it again at any depth of the result. Passed on to another step, that number would
point at the wrong write, so there it cannot be stored.

For 300 bookings in `keelsontest`, with every allocation profiled, the SDK's and the booking's own code in the worker made 41.3 allocations of 2,548 bytes
for each booking at `3933419`, and 40.3 of 2,484 bytes at `7fd7bc1`, with all that follows here. We did not time the two on a quiet machine.

## A failed write fails its transaction

Inside a `Tx`, a swap is judged by reading, and the read becomes the condition. Passing the swap's own condition on would leave a conflict ambiguous: did a read
go stale, which another run mends, or did the swap fail, which it does not? Now every conflict at the commit means "run again".

At first the function could go on after a failed swap, and TypeScript tried to notice whether anybody had awaited it. But to have seen an error is not to have
handled it. Now the transaction fails, as in PostgreSQL. "Create it unless it is there" must read first, which costs nothing, since the create made that read anyway.

## A write through the client inside a transaction

Such a write applied at every attempt. Marking `tx.Context()` catches only those who were careful already: the ordinary mistake is a closure over an outer `ctx`.

- A counter of running transactions on the client cannot tell the culprit from an innocent goroutine.
- Noting each transaction's goroutine id means formatting a stack trace in every step.
- Profiler labels are inherited by new goroutines, but can be read only by linking into the runtime, and belong to the user.
- So the *write* pays: it looks for the frame that calls a transaction's function on its own stack, as the worker already looks for a panic. Only after a hit
  are goroutine ids used, to tell the `Tx`, which then fails even if the error is dropped. We built only this one.

It misses a goroutine that the function starts with an unrelated context. Our own tests use just that to play a rival. TypeScript has `AsyncLocalStorage`, which
follows every callback. With and without it, one worker at 400 bookings a second took 0.18, 0.19, 0.23 against 0.18, 0.21, 0.23 s of CPU for 1,000 steps. The machine
was so busy that this shows only that the cost is not large.

A `Call` may write through the client. Its contract is already "at least once, with a key", that key works as Keelson's idempotency key, and it is the only way
for a step to make a conditional write on another route, or in another cluster. Reads are allowed everywhere, since repeating one does no harm.

## Failures have codes

A failure used to remember the text of each error in its chain, so that `errors.Is` worked with any sentinel. But two unrelated "not found" matched, a
reworded message changed the path of a live run, and `errors.As` found nothing. Go's type names, which Temporal records, change with a refactoring, and
mean nothing to TypeScript. So the user names a code. A type needs no registry: `errors.As` brings the type, and the failure checks its code and fills in the fields.
The price is that a plain `errors.New` matches nothing after a step. It does so the first time too, so the first test of that path shows it.

## One codec, below all types

The old `Codec` was a pair of methods on a type, which JSON skips for fields and elements. It is now called `CustomEncoding`, serves only speed, and is refused where
it would be skipped. The hook is on the client, and sees bytes. Its output has a prefix, so old plain data stays readable, and a client without the codec gets an
error in place of ciphertext.

Random nonces break whatever compares bytes. Asking for deterministic encryption, or storing a digest with every value, would show the cluster which values are equal.
So only a start and a request with an idempotency key carry a digest, salted with the run's id or the key. A swap by value becomes a transaction. Reading the bytes
and swapping on those would not do, since a rewrite of the same value in between would look like a conflict. Counters stay in the clear, which is one more reason
for their own type.

In a workflow, a codec's error blocks the run. As a step's error it could fail a charge that had succeeded, and as a decoding error it would set a good signal aside.

## Strings between the languages

Go stored a string as it is, and TypeScript as JSON. JSON everywhere would put quotes into all that the command line shows. Letting TypeScript fall back to text
would hand garbage to code that expects an object, and still take the text `123` for a number. So a reader that expects a string takes either form, and a TypeScript
handle for strings does not compile without a codec. The input of a workflow whose code is in TypeScript, and a step's result, have inferred types and no such check. If Go writes `abc` there,
TypeScript fails with the advice to use `text`. If Go writes `123`, TypeScript still gets a number.
That [has since been mended](../bugs/bugs.md#a-search-for-wrong-answers-that-we-had-admitted), and so have requests between a workflow's steps.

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
| Let an `Execute` time out | `unavailable, not applied`, of a run that was going on | `outcome unknown`, with the run's id ([bugs](../bugs/bugs.md#execute-said-not-applied-of-a-run-that-it-had-started)) |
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

Left as it is: a struct with some fields exported still loses the others, as anywhere in Go. That is [now an error](../bugs/bugs.md#a-search-for-wrong-answers-that-we-had-admitted) too.
