# UP4, UP5, UP6: gaps in the pause over keys that may be new

Found by an independent test of restores. Every job of a looping run was paused for ever (UP4). A fork left its source to be resumed
beside it (UP5). A second loss hid that a waiting job's keys were new (UP6).

**Causes.** Only its own pause ends a loop's doubt, and a push led to none. A fork was the remedy for only the other kind of pause.
A job was judged at its claim, by its number.

**Fixes.** A loop is paused once at its first push in a later generation. A fork is a remedy for both kinds. A job is marked at its push.

A bulk resume is refused for a run whose work a relative may have done or undone, or whose step and effects may disagree.

**Left.** A run that never continues as new has all of its jobs paused until it ends. Nothing says which of them the lost history had.
To pause the pusher instead would also stop every run whose jobs go to plain consumers.

**Tests.** `TestABulkResumeLeavesRunsThatCouldRepeatWork`,
`TestALoopThatPushesJobsIsPausedOnceAndItsLaterJobsAreNot`, `TestAForkEndsASourceWhoseKeyMayBeNew`,
`TestASecondLossDoesNotHideThatAJobsKeysAreNew`.
