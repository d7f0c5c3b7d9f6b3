# A call began, or went on, long after its run was stopped (K12, G16)

Found by the review of the whole system at `83aab9c`.

## How it showed

- **K12.** A cancel, a pause or a terminate was acknowledged while the run's code was between two steps. Five seconds later the worker began the charge.
- **G16.** A worker was cut off from the cluster during a long call. Twenty seconds after its run had been terminated, the call's context was still alive.

## Cause

Before a call the worker checked only its lease, which an order for one run leaves alone. During a call only an answer from the cluster stopped it, and it waited for that without a deadline.

## Fix

In both SDKs, each attempt at a call first asks home, with a linearizable query, unless home has spoken to its branch within 100 ms. That comes after any wait for a renewal. A start that replaces a live run ends its hold too, so the same check covers it.
An order can still cross the start of a call, within that bound. To close the gap wholly, each order would have to wait for its run's holder, for a whole lease if that is dead.

A call is stopped, and its run handed back, once the lease has not been sure for 5 s and the worker's question goes unanswered. The question now has a deadline in Go, so code is abandoned on time during an outage too.

## Test

`TestNoCallBeginsAfterItsRunWasStopped`, `TestACallIsToldToStopOnceItsCutOffWorkerHasLostTheRun`, and their twins in `stopped-call.test.ts`.

## Cost

A call makes one more query if the step before it took over 100 ms to be answered, or the code between them did. An outage of over 8 s stops the calls in progress, which are then repeated under their keys and use up no attempt.
Speed was not measured. No format or message has changed.

## Review

A second reader took the question to home out again, and all three cases of `TestNoCallBeginsAfterItsRunWasStopped` failed. So its pause of 200 ms is as strict as the 5 s of the first report.
