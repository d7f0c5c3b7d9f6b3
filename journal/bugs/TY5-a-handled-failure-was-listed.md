# TY5: a compensation that succeeded through a fallback was listed as failed

Found by an independent test of the listing of failed compensations. An operator who acted on the entry refunded twice.

**Cause.** Each failed compensating step was listed as it was recorded, before the code could handle its error.

**Fix.** The run's end decides (`failed_compensation.go`). Its failure says whether a compensation has returned an error. Where it cannot, after a
terminate or for a race's loser, a failed step counts if no success follows it in its branch. Under the codec of an older SDK any failed step counts.

**Tests.** `TestACompensationWhoseCodeHandlesAFailureIsNotListed`, and `TestAFailedCompensationIsListedIfTheRunsEndCannotTellOfIt` for what must stay listed.
