# KO5: a terminate just after a failure listed no refund

Found by reading. A run's code fails after a charge, and a terminate is logged before its first compensation. Nothing is listed.

**Cause.** Home hears of a failure with the first compensating step. Until then the run looks like one that goes forward, and the guide lists no such run.

**Reports do not help.** A worker could report a failure no sooner than it sends that step, so the same terminate would come first.
It could tell home in advance that the code has compensations. But home would then list every such run that is terminated between two steps, which an operator has ended on purpose.

**Fix.** From format 14 on, a terminated run is listed as in doubt if it has done something that could be undone, and has no open step.
That replaces the guesses at a failure, from a failed step or a bug.

**Cost.** It was tried once before, and given up for this: runs without any compensation get letters too, and a mark that keeps them from a deletion.
That includes a run which is replaced or whose parent is terminated, and one in a call that its worker has not opened. Eight tests of signals now
pass over that letter, and two of owed refunds expect it or stand at a step. The simulator's audit allows it too.

**A remainder.** The simulator found that a step in another partition counted as open, though its worker goes on from that partition's answer. A run that has no other open step
is now judged by the same rule once those steps are back. To list it at once would have been simpler, but marks a run whose only step is then refused.
Three tests that replace or terminate a run with such a step now expect its letter.
A step whose outcome a recovery or a vouch has left in doubt counts as done. The simulator's audit allows a letter for that, which nobody else has read.

**Tests.** `TestATerminateJustAfterAFailureListsTheRefund`, `TestATerminateJustAfterAStepElsewhereListsTheRefund`.
