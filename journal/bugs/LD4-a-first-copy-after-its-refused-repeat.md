# LD4: a signal applied after its repeat had been answered "not applied"

Found by an independent test of HTTP. The first copy lay in a paused node, and reached a later run of the id.

**Cause.** A refusal left no trace, and the two copies are different requests.

**Fix.** The refusal is noted with the repeat's time of sending, and older copies are refused (`refusal.go`). To refuse the key for good
would have broken senders that try again until the run exists. A request over HTTP has no such time, and is dropped once its caller has hung up.

That drop at first relied on the request's context, which the server ends in another goroutine, and so lost the race in 3 of 5 runs.
The node now takes the time, and then asks the kernel what has arrived (`lobby/hangup.go`). A `TransactOnce` whose repeat has failed
is noted like a signal, and its older copies conflict.

**Left.** A hang-up that a proxy or a cut link keeps from the node goes unseen.

**Test.** `TestAHandlerKnowsOfAHangUpThatTheServerHasYetToRead`, `TestAKeyedSignalIsNotSentForACallerWhoHasHungUp`,
`TestATransactionDoesNotCommitAfterItsRepeatHasFailed` and "a first copy does not apply after its repeat was refused" (a test until format 13).

`TestAFirstCopyThatAProxyHeldDoesNotApplyAfterItsRepeatWasRefused` shows what is left, and is expected to fail.

**Replaced** in format 13 by [a rule](../design/refusals-and-keys.md), which ends what was left.
