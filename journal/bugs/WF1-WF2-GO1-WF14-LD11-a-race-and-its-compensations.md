# WF1, WF2, GO1, WF14, LD11: compensations in a race overtook the work that they undo

Found by independent tests of workflows, of forks and of the Go worker. A refund came before the charge of a canceled child or of
another branch, a race returned while its loser's child was at work, and a fork repeated a call that had been cut off.

**Cause.** A loser's compensation waited only for the losers' children, even in a canceled run, and a join waited for nothing.
The wait took the whole run from its worker, while other branches were in their calls.

**Fix.** One predicate, `wouldOvertake`, holds back compensations and joins, and `takeStep` asserts it. A branch's step stays open
like one that is put off, so every released SDK understands it, and the other branches go on.

**Tests.** `TestOnlyItsOwnRaceWaitsForALosersChild`, `TestInACanceledRunALoserWaitsForAllChildren`.
