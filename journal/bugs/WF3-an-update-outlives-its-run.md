# WF3: the repeat of an answered update was "not applied" once its run was removed

Found by an independent test of workflows. `Signal` said "no such run" before it had looked for the update's row, which it now does first.

**Test.** `TestAnUpdateIsKnownAfterItsRunsRetention`.
