# KN9: With default options, a call of over five minutes is begun again beside itself, and its success is dropped

Found by a test of the Go worker from outside. A slow call was made again, and its success dropped.

**Cause.** Nothing took the result of abandoned code.

**Fix.** In part. The worker records it in place of its next attempt. If it is not making one, it sends the success to
home (`Step.late_for`), which records it while the call is open, and takes the run from any holder. While the holder has a call open in another
branch, home refuses, and the worker sends the success again each second (`TestALateSuccessInABranchIsRecordedOnceTheCallBesideItHasEnded`).
It is then dropped only if the call ends first.

**Left.** The next attempt may have begun. A slow call looks like one that hangs, so any longer wait would only move the limit.

**Test.** `TestALateSuccessIsRecordedThoughAnotherWorkerHasTheRun` and `TestACallThatSucceedsAfterItsTimeOutIsRecorded`.

What was left ended with [a rule](../design/three-rules-for-steps.md): only a chosen time-out abandons a call.
