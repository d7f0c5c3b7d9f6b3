# Three rules in place of three guesses

KN1, ZX1 and KN9 each stayed open with the same verdict: a sound program and a harmed one have the same history, so no fix is possible.
That was true of every fix that reads the history. Each ends once one of the two programs is no longer allowed.

## A race's branch uses a signal before it waits again (KN1)

A loser that had read a payment and waited for another looked like a loop over heartbeats, and its first payment was lost unlisted.
[Giving it back, and listing it,](../bugs/KN1-TY4-signals-that-nobody-acted-on.md) had both been tried. The worker now blocks the run at
the second wait, which shows in the first test of such code, and not only on the day that the race is lost. Format 13 lists the signals of
any such wait that is already in a history.

The prototype had ten lines in Go, and passed KN1's test once that had its join. It lacked these:

- It blocked a branch at a wait that was already open, and at every later one. A branch whose history has such a wait now goes on to its end.
- A parallel step hid a signal, in both directions. Arms inherit the unused one, and a join passes on those of the arms.
- A run that is canceled must be able to end, so its wait fails as canceled.
- It counted updates. Their callers hear of the run's end, so nothing is lost, and they are left out.

**Rejected.** Letting a wait through once the race is known to be lost. The blocked run would then go on by itself when its timer wins,
with an item that the code has collected and that is also given back, which is GB7. It is let through only after a call, a commit or a start has failed
as canceled, since a loop of retries comes to such a wait through no fault of its own.

## A popped job is held until it is acked or released (ZX1)

The plan was to delete `left`, about 30 lines, and with three of them deleted ZX1's check held in a prototype. But three more guesses of
the same kind remained, each of which let a call be made for a job that a rival had acked: that a pop gives up the earlier ones, that a join
does after a call, and that a step with a payload has passed the lease on. All are gone. The state is now per job, and a join is a union and an intersection.

A call or a payload still excuses a lease that has *ended*, since the run may have acked it. Nothing excuses one that has *run out*. To tell those apart, home
needs the mark that a lapsed lease leaves. Only extended leases left one, so a pop, a put and a long sleep went unnoticed. From format 13 on, every pop of a step or a transaction does.

**Kept.** The jobs of a race's loser are not held, since the code after the race has never seen them. After a step has failed as `lease_lost`, the jobs that it names
and their batches fail no more calls, or a run that had lost a batch could not even report that. At first that went for all earlier jobs,
which was [JB1](../bugs/branches-in-format-13.md).

**The price.** A job that was acked outside of a step is asked about once more after each replay. After 1,500 such jobs, the next took 396 ms, against 31 before.

## Only a chosen time-out abandons a call (KN9)

A slow call looks like one that hangs. Temporal demands a time-out, and DBOS has none by default, as far as we remember. We keep the default of five minutes for the
context, and wait for the code. With three lines, KN9's check held in a prototype, but nothing showed the run. The worker now tells home that the call is *overdue*.

| how to show it | why not, or why |
|---|---|
| Record a failed attempt, and go on waiting | It needs no new field. But home would take the call for one in its back-off, and let a cancel's refund overtake it. |
| A heartbeat for calls | The worker's lease already is one. |
| A flag on the open step | Chosen. It changes nothing but lists. Before the raise there is only the worker's log. |

An overdue run counts as stuck too. A call that hung used to reach five failures and so the alert, and would otherwise never reach it again.

The prototype abandoned code whose clock a stall had ended, which would have left KN9 in place after a long outage of another partition. It also waited for the loser of a race, for ever.
Neither the Go nor the TypeScript worker took note of a cancel during a call, since the call's end had always brought that news.

On real processes with the whole five minutes, a call that ignored its context was waited for and recorded in each of the three SDKs, in one run.

**Left.** TypeScript code that never gives the event loop back still counts as its worker's death at the time-out, the default one too. It holds up every
other run of the process, and the worker could not even say so.

**Tests.** The story `signals-in-races`, `TestALoserThatWaitedAgainListsItsSignal`, `TestAPoppedJobIsHeldUntilItIsAckedOrReleased`,
`TestTheDefaultTimeOutAbandonsNoCall`, `TestAShortenedDefaultTimeOutAbandonsNoCallInPython`, `sdk/typescript/test/overdue.test.ts`.
