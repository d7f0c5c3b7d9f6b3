# PP3: a release needed every partition

Found by a tester who followed [After a power cut](../../docs/recovery.md#after-a-power-cut) on real processes.

**How it showed.** With two of five nodes down and some majorities lost, the runbook's release failed until a recovery had been made, and the runbook did not give that order.
With one replica of each partition and one node dead, it failed for as long as that node was away, so the held runs of the living partitions stayed paused.

**Cause.** The command told the partitions in turn and stopped at the first that failed. It then listed the paused runs of the whole cluster, which needs every partition too.

**Fix.** It tells all partitions at once, and lists and resumes the runs of those that have answered. It then names the others, and exits with 3.
The losses of a partition that did not answer are released nowhere, since only that partition can name them. The runbook now has the recovery before the release.

**Test.** `TestAReleaseResumesTheRunsOfThePartitionsThatAnswer` and `TestAReleaseCoversNoLossOfAPartitionThatHasNotAnswered`. Both cases were also followed on real processes, under a load of workflows.
With one replica, 12 runs were released while the node was away. With five nodes, 5 were released before the recovery and 19 after it. In both, no run was paused at the end.

**Cost.** While a partition is down, the command takes its `--timeout`. Such a release also takes the place of an earlier one, so a run can be paused again over an old loss of the silent partition, until the command is repeated with that partition back.
