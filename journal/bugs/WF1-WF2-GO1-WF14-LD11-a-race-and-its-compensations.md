# WF1, WF2, GO1, WF14, LD11: compensations in a race overtook the work that they undo

Found by independent tests of workflows, of forks and of the Go worker. A refund came before the charge of a canceled child or of
another branch, a race returned while its loser's child was at work, and a fork repeated a call that had been cut off.

**Cause.** A loser's compensation waited only for the losers' children, even in a canceled run, and a join waited for nothing.
The wait took the whole run from its worker, while other branches were in their calls.

**Fix.** One predicate, `wouldOvertake`, holds back compensations and joins, and `takeStep` asserts it. A branch's step stays open
like one that is put off, so every released SDK understands it, and the other branches go on.

**Tests.** `TestOnlyItsOwnRaceWaitsForALosersChild`, `TestInACanceledRunALoserWaitsForAllChildren`.

**Left.** An SDK of format 9 cannot send a child's start again once that is open, so a held start still takes the run from it. A call beside it is
cut short, and made again with the same key. "an older workers call outlasts a held start beside it" (a test until format 13) shows that, and passes with the present SDK.
The only other answer that such an SDK understands is `too_early`. That was not built: the run would keep its place in the worker while it waits, and
enough such parents would leave none for their children.
