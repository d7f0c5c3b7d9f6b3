# After a recovery, a limit stayed shut on the fullest disks

A lead of an independent test of the roll call, from reading. It was then shown in the views, and not on real processes.

**How it showed.** A recovery had lost the return of a permit. In a total shortage no job of that queue could be popped, though that is how its disks are freed.

**Cause.** The gate keeps such room until each partition has answered its roll call, which takes that partition's recheck. Both were held back with the other deadlines.

**Fix.** Both go on in turn, at the shortage's pace (`view/shortage.go`). The roll call alone was not enough.

**Cost.** On such disks the recheck writes from the reserve: a row for each holder of a permit, and small messages, which every disk takes. That was not measured.

**Test.** `TestALimitOpensAfterARecoveryOnTheFullestDisks`.
