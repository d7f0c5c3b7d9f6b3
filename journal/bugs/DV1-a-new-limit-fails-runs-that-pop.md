# DV1: Setting a limit on a queue with a backlog fails every run that pops from it in a step

Found by a test of queues from outside. Each such step was refused as `too_large`, and no job was handed out.

**Cause.** A pop must hold back the whole backlog first. That is more work than a step may do, and the refusal undid it.

**Fix.** At that refusal, the client has a lone pop do the work, gives its job back, and makes the step or the transaction again.
Go and TypeScript do so, and the node does it for a transaction over HTTP or gRPC. Python has no pop in a transaction.

**Test.** `TestAPopInATransactionOrAStepGetsPastABacklogUnderANewLimit`, `TestATransactionThatPopsGetsPastABacklogUnderANewLimit`, and the last case of `popped-jobs.test.ts`.
