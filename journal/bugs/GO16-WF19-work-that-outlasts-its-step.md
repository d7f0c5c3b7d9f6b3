# GO16, WF19: a refund overtook a lost worker's call, or an outbox

Found by independent tests of the Go worker and of workflows. A worker that was cut off charged after the refund, and so did a
deposit that an ended child had sent while a node was paused.

**Cause.** Compensations waited for runs to end, but both kinds of work outlast their step and their run.

**Fix.** Each is a member of the run's scope until it is over (`remnant.go`). A call that may have lost its worker, and is then recorded
as failed or canceled, delays compensations by up to ten seconds. A process that is frozen for longer, or code that ignores
its context, can still be late: only the outside service can refuse that, by the call's key.

**Tests.** `TestACompensationWaitsOutTheCallOfAWorkerThatHasLostItsRun`, `TestACompensationWaitsForWhatItsFamilyHasSent`.
