# CT3: after a recovery, the console said that partitions with one copy had every replica

An independent test of the operator's tools saw it once.

**Cause.** The console asked only whether a partition's members were healthy, and a recovery removes the lost ones.

**Fix.** A partition must also have as many members as the cluster asks for.

**Test.** `TestAPartitionWithTooFewMembersLacksReplicas`, which changes the status in the browser and makes no recovery.
