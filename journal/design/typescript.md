# The TypeScript SDK

It was written in four commits, from `34c91fc` to `655177a`, which left no notes. So the first part here is what the code shows. The rest is its first review.

## Its shape

- **No Connect.** It speaks the batched connection of [protocol.md](../../docs/protocol.md), as Go does, and its one dependency is protobuf-es.
- **A run that leaves a worker is a promise that never settles.** Go ends the goroutine. JavaScript cannot, and an exception could be caught.
- **Two steps at once panic.** A step's place is its number in its branch, and with `Promise.all` the numbers would follow the order in which steps end.
- It lacks some of Go's shortcuts: `open_at` for a large step, a call and the end in one command, and crews.

## A newcomer's trial

From a fresh clone and the READMEs: expense approvals, with a budget, a ledger, reminders in a queue, a decision as a signal, a timer and a payout. The
packed SDK installed and type-checked in an empty project, with TypeScript 7.1. The worker and the leader were killed 1.5 s in, and budget and ledger came out right.
But the one approved expense was never paid.

| what was written | what happened | now |
|---|---|---|
| `if (!answer) remind()`, after a wait with a time-out | The time-out was a symbol, which is truthy. That line compiled, and so would `if (await run.wait(approved, ...)) pay()`. | It is `undefined`. A signal without a payload gives `{}`. |
| `ledger.append(tx, team, entry)` | It wanted an array. | `append` and `appendAll` |
| `at.toISOString()`, on a `Date` from a step | It compiled, and `at` was a string. | `Stored<T>` is the type after JSON, so that line is an error. |
| `await using client = await connect()` | It did not compile. | It does. |
| `result`, with a time-out | "aborted due to timeout (unavailable, not applied)", of a run that had reserved the money | It names the run and where to look, and says "outcome unknown". |
| `Promise.all` over two calls | The run panicked, and the worker's log said what to use. | The same. |

Reading the code then showed that a step or a job's handler could fail for ever without a word. Both are now logged, at most once a second.
After all that, and with `run.parallel`, the same trial paid once.

**Why `Promise.all` stays refused.** Neither other way was built. Steps that start together could be queued and done one by one, or be made the arms of a parallel
step, and either would replay correctly. But the SDK cannot tell `Promise.all` from `Promise.race`, and a race with a sleep would then quietly wait for the slow side.
Real races need a replay in the order of the history, which the Go SDK does not have. A panic loses nothing, and says what to write.

## The review

The driver and the engine were read beside Go's. No fault was found in sessions, retries, leases or replay. [The bugs](../bugs/bugs.md#the-typescript-sdks-first-review)
were where JavaScript differs: promises that nobody awaits, buffers that never push back, numbers and strings. Each bug's test was seen to fail without its fix.

**A wrong fix.** To keep an add's sum within 53 bits, `add` first got default bounds. The conformance suite failed at once: an idempotency key is stored with a hash of
the request, so the same add from Go was now another request. The add is sent as it was, and its answer is an error.

What held, on an 8-core EPYC:

| attack | result |
|---|---|
| 100 s of bookings on two Node workers, with TLS and 13 faults: two splits, lost replies, cuts, a power loss, a skewed clock, and kills and pauses of leaders and workers | The audit of 60,238 bookings passed. |
| A commit blocks the event loop for 4 s, and another for 10 s | The leases ended, the code ran twice, and the add applied once. |
| 20,000 `execute`s at once, on the worker's own client | 2.9 s |
| 1,000 runs swap one key | 1,000, in 0.8 s |
| 30,000 further runs, each with a signal of its own | The heap grew by 0.5 MB. |

**Left as it is.** Code that awaits something other than a step is not stopped. If that never settles, the run keeps its place in the worker. If it races a wait, the
race has no effect, and is logged. A whole number beyond 2^53 inside a JSON object is rounded, as by any `JSON.parse`.

## Speed

The guess was that protobuf-es would be most of the cost, and need replacing. At 7,500 steps a second it was 22% of the main thread's busy time, and writes to sockets were 14%.
The aim of 10,000 was met as it stood, so nothing was tuned then. [It was later](typescript-speed.md).
