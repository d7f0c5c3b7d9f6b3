# LD4: a signal applied after its repeat had been answered "not applied"

Found by an independent test of HTTP. The first copy lay in a paused node, and reached a later run of the id.

**Cause.** A refusal left no trace, and the two copies are different requests.

**Fix.** The refusal is noted with the repeat's time of sending, and older copies are refused (`refusal.go`). To refuse the key for good
would have broken senders that try again until the run exists. A request over HTTP has no such time, and is dropped once its caller has hung up.

**Left.** A `TransactOnce` can still commit after its repeat has failed on a bound.

**Test.** `TestAFirstCopyDoesNotApplyAfterItsRepeatWasRefused`.
