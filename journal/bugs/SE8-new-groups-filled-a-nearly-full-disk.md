# SE8: new consumer groups filled a nearly full disk

An independent test of the interfaces found it. 106 syncs, each of which made a group of 2,000 long names, took the last 110 MiB. A large `Finish` was found by reading.

**Cause.** A list said which commands add data, and it lacked these.

**Fix.** A command is now refused unless it is known to [bear the shortage](../design/full-disks.md). A sync that makes a group or adds streams is data, and so is a result of over 1 KiB.

**Tests.** `TestANearlyFullDiskSavesAGroupsPositionsAndTakesNoNewStreams`, `TestAFinishIsJudgedByItsResult` and `TestNoWorkFillsANearlyFullDisk`.
