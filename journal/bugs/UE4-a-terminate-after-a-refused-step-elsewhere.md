# UE4: a terminate just after another partition had refused a step listed nothing

Found by an independent test of the fix of KO5, in 26,000 random terminates on real processes.

**Cause.** Any open step that was not out counted as one at which the run stands. A refused step stays open until its worker has recorded the failure.

**Fix, in format 14.** `standsAt` says which open steps keep the code from going on: a wait, a call, or a commit before its retry. A join, a step that is out,
and one that has been refused do not.

**Tests.** `TestATerminateJustAfterAStepElsewhereListsTheRefund`. The simulator's audit no longer takes a commit without an event as an excuse for a missing letter.
