# TY5: a compensation that succeeded through a fallback was listed as failed

Found by an independent test of the listing of failed compensations. An operator who acted on the entry refunded twice.

**Cause.** Each failed compensating step was listed as it was recorded, before the code could handle its error.

**Fix.** The run's end decides (`failed_compensation.go`). Its failure says whether a compensation has returned an error. Where it cannot,
any failed step counts: after a terminate, for a race's loser, under an older SDK's codec, and if the message may have been cut.

**Wrong guess.** A later success was first taken for a fallback. An independent test showed that it hid real failures (GB6).

**Tests.** `TestACompensationWhoseCodeHandlesAFailureIsNotListed`, and `TestAFailedCompensationIsListedIfTheRunsEndCannotTellOfIt` for what must stay listed.
