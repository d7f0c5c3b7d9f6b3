# KN50: after a recovery, a limit forgot all work that was under way

Found by a review of the known issues. The recovery of any partition let a second run into every limit of one.

**Cause.** Returns of permits may have been lost, so each gate began again from zero.

**Fix.** A gate keeps its old count as unheard. The recheck has each run report its permits, and what nobody reports for ten seconds is freed.
After a vouch, a gap in a limit's messages can be found when the recheck is over, so that has the runs report again.

From format 14 on, jobs report too, after the runs: `TestALimitStillCountsItsPoppedJobsAfterARecovery`.

**Left.** A gate that has lost a grant
may grant again before the report comes. Work from before a limit was set is still not counted,
as the manual says. To count it would let thousands of sleeping runs shut a new limit for days, and the released manual
promises that it is not counted. To hold such a run when it next wakes would break the promise that work under way is never stopped.

**Tests.** `TestALimitStillCountsItsRunsAfterAVouchHasLostMessages`, `TestALimitStillCountsItsRunsAfterARecovery`.
