# A second reading of the Go worker

It covers [the step machine](step-machine.md), [runs that stay](long-histories.md) and [the cheaper worker](cheap-workers.md). It found [a stale read](../bugs/a-stale-read-after-a-carried-wait.md), and that [no run stayed in a small worker](../bugs/no-run-stayed-in-a-small-worker.md).

## Tests that the change had altered

| test | verdict |
|---|---|
| `TestAContextThatIsDerivedFromAnAttemptsSaysWhyThatHasEnded` | As strict. Only the type of its parent has changed. |
| `TestABookingAllocatesLittle` | Stricter. |
| The simulator's steps | As strict. It keeps the check that a former holder is fenced, and sees every event. Its seeds must now also carry waits and keep runs. It does not reach the machine's `Lost`, `Confirm`, `Block` or `Fail`, which its own loops did not have either. |
| `TestTheRunThatHasStayedLongestMakesRoom`, which was new | It tested no eviction, and was rewritten. |

## What held

| suspicion | how it was tried |
|---|---|
| The machine has lost a fix that a loop had. | Read against the old loops. A step without code now tries again after a conflict, but only a step with a site can get one. |
| A request with an ended context is sent, since `room.Acquire` no longer looks. | Read: `send` looks first. |
| A shape stores other bytes, or lets a lossy value through. | The old codec beside the new, with 31 types, 6,000 values of each, and five damaged copies of each stored value. Bytes, values and refusals agreed. |
| A worker's death wakes the runs that stay in it. | Of 2,000 waiting runs, 1,500 stayed, and their worker's client was closed. Only the 200 that got a signal woke. All ended rightly, and no call was repeated. No process was killed. |
| A run that stays cannot be paused, terminated or forked. | Each was done in a real worker. |
| Code goes on past a carried wait after a cancel or a refused record. | The wait gave the cancel. A call with too large a result blocked the run, with nothing recorded. |
| A new worker uses the shortcuts on format 5, or an old one cannot take over. | `TestARunWithALongHistoryGoesThroughAnUpgradeAndBackToTheLastReleasesWorkers`, which is new. |
| The walk of frame pointers leaves the stack. | Read, and run on amd64, with the race detector and with a caller in C. It was only built for arm64, 386 and Windows. |

## A cost that remains

A signal that comes to a run in the 3 s after its worker has died finds the run held. So that run goes on probation and is unsettled, like any that was lost with a worker. A run that had been yielded was spared this, unless the dead worker's claim was still parked.
