# TR2: One partition shut out Python's starts in all

Found by an independent test of the newest changes, before any release had the bug. With 1,100 starts waiting for a partition that was down, a start of that workflow in a sound one was not sent in 45 s.

**Cause.** Python does not know a write's partition, so one throttle served all of them, and a write kept its place there through all of its retries.
A busy partition did the same with far fewer writes, since it cut the throttle to four, and those that were refused went first.

**Fix.** Python has no throttle, and its node again repeats what a busy leader refuses. Go, TypeScript and the node's driver have one for each partition, and never had the bug.
[The design](../design/pushing-back.md#python-has-none) has the cost.

**Test.** `TestABacklogForOnePartitionShutsOutNoOther`, in all three SDKs. `TestWhatABusyLeaderRefusesWaitsInTheClient` no longer applies to Python.
