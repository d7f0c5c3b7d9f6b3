# KN15: A run charges for a job that another consumer has meanwhile popped and acked

Found by a test of the Go worker from outside. A run charged for a job whose lease had run out during a sleep.

**Cause.** An acked job leaves no row, so a worker could not tell its own ack from that of another consumer, and checked only the
first call.

**Fix.** An extended lease that runs out leaves a mark for 30 days, and every call that has not begun is refused by that. A step
that writes a payload still ends the check, since it may pass the lease on. TypeScript now has the same rule.

**Test.** `TestNoLaterCallBeginsForAJobThatAnotherConsumerHasHadMeanwhile`.
