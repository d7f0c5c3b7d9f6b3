# TY11 to TY16: holes in the repairs of runs

Found by an independent test of the fixes of TP2, TSX2, TD4, KO5 and KN28, by reading and then on real processes.

| id | how it showed | cause | fix and test |
|---|---|---|---|
| TY11 | Two keyed starts with different inputs were sent again in another order, and the run charged twice. | The refusal of the second undid the note that it was a rival. | A refused repeat is noted too. `TestARunIsPausedThoughItsRivalIsRefused` |
| TY12 | A bulk terminate used up a nearly full disk. | Each run stood between two steps, and its letter copied its input. | Such a letter has no input of over 1 KiB. `TestATerminateBetweenStepsCopiesNoLargeInput` |
| TY13 | Thousands of failures in a full history left no room for the refund. | A branch kept half of the reserve's steps, and none of its bytes. | It is blocked once it has used a quarter of those. `TestABranchsFailuresLeaveTheBytesOfTheReserve` |
| TY14 | After a recovery, a limit of one let in two runs. | A permit passed from a job, which the walk had not reached, to a run, which it had passed. | Whoever takes a permit over reports it. `TestALimitCountsAJobThatBecomesARunDuringTheWalk` |

[TY15](TY15-older-work-overtakes-a-keyed-start.md) and [TY16](TY16-a-repeat-over-http-passes-for-new.md) have files of their own.
