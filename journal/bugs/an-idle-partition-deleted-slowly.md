# An idle partition took hours to delete what a retention had dropped

A reading of the data views suspected it. A partition whose disks are full is idle, and then deleted about 1,000 records a second.

**Cause.** Each entry does a bounded share of chores, and what was left waited 250 ms for another entry to ride in.

**Fix.** Chores that an entry without requests has left wait 10 ms.

**Test.** `TestAnIdlePartitionDoesNotDawdleOverABacklogOfChores`.
