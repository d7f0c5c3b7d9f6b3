# TY5: a compensation that succeeded through a fallback was listed as failed

Found by an independent test of the listing of failed compensations. An operator who acted on the entry refunded twice.

**Cause.** Each failed compensating step was listed as it was recorded, before the code could handle its error.

**Fix.** The run's end decides (`failed_compensation.go`). Its failure says whether a compensation has returned an error. Where it cannot,
any failed step counts: after a terminate, for a race's loser, under an older SDK's codec, and if the message may have been cut.

**Wrong guess.** A later success was first taken for a fallback. An independent test showed that it hid real failures (GB6).

**Tests.** `TestACompensationWhoseCodeHandlesAFailureIsNotListed`, and `TestAFailedCompensationIsListedIfTheRunsEndCannotTellOfIt` for what must stay listed.

**Long errors.** Any message of 1 KiB passed for a cut one, though no SDK cuts a plain one before 4 KiB: `TestAHandledFailureIsListedOnlyIfTheRunsErrorMayHaveBeenCut`.
Under a codec, a real failure went unlisted if the error had all the causes that it may: `TestAFailedCompensationIsListedIfACodecsFailureHasNoRoomForItsCause`.

**In doubt.** After a terminate, a fallback has the same history as the next compensation after a real failure. To tell them apart, every SDK would have to
record where a compensation ends. So from format 13 on such a step is listed as `in_doubt`, and never as failed: see
[the rule](a-terminate-erased-a-refund.md), and `TestATerminateListsWhatTheRunWasUndoing`.
