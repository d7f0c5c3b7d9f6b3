# TO1 to TO3: on the fullest disks, one kind of work kept out another

An independent test of repairs found them. A large pop kept out its own keyed ack (TO2), a stuck consumer's pops kept out terminations (TO3),
and a queue with a rate gave out no jobs, and its limit could not be removed (TO1).

**Cause.** All work shared one debt, so whoever ran it up, or looked most often, had every turn. And the timers of limits were not known to come before a deletion.

**Fix.** Timers, polls, deletes and other requests each have an account, and wait for no other's debt. The timers of limits go on in turn, and so does a limit's removal.

**Cost.** All four together may write four times as fast as before. Each may run only 250 ms ahead, and not up to 600.

**Tests.** `TestNoKindOfWorkWaitsForTheDebtOfAnother` and `TestAQueueWithARateIsWorkedOffInATotalShortageAndItsLimitCanBeRemoved`.
