# A compensation that failed for good vanished with its run

Found by a review of the manual's caveats. Only the run's error told of a refund that was never made, until its retention was over.

**Fix.** It is a dead letter of `keelson.undelivered`, for which `KeelsonDeadLetters` fires until an operator discards it.
A failed step is listed even if the code goes on, since a race drops its losers' errors.

**Test.** `TestAFailedCompensationOutlastsItsRun`.
