# KO5: a terminate just after a failure lists no refund (open)

Found by reading. A run's code fails after a charge, and a terminate is logged before its first compensation. Nothing is listed.

**Cause.** Home hears of a failure with the first compensating step. Until then the run looks like one that goes forward, and the guide lists no such run.

**Tried.** A prototype listed each terminated run that has effects and no open step. Nine tests objected. Runs without any compensation got letters, and a mark that blocks their deletion.

**Reports do not help.** A worker could report a failure no sooner than it sends that step, so the same terminate would come first.
It could tell home in advance that the code has compensations. But home would then list every such run that is terminated between two steps, which an operator has ended on purpose.

**Test.** `TestATerminateJustAfterAFailureListsTheRefund` is expected to fail.
