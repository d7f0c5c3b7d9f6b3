# UF1: a side of a tie got no snapshot, and its group stopped

Found by an independent test of the rule for ties, on real processes. That rule had brought it in.

**How it showed.** A side was off until the log had left it behind. It came back, and looked like a follower. Then the runbook's rebuild of another replica, or one dead node, stopped the partition for good.

**Cause.** The leader gave a disputed voter no snapshot, so that voter could never append again, and the group needed both others.

**Fix.** It gets its snapshot. If it or the offer knows of a tie, it first flushes, and leaves a checkpoint in the node's folder as `diverged-partition-N-tie-INDEX-MARK`. The node reports two histories until that is deleted.
Joining as a new member would have kept the whole folder with no new code, but needs the very majority that is missing.

**Costs.** One flush, and the old state's room on the disk, for each snapshot that a voter takes during a tie. If the only right side is left behind under a wrong leader, all then serve the wrong state, and an operator must write the right rows again from the kept one.
A node of the last release keeps nothing.

**Tests.** `TestNoSideOfATieIsGivenUpAndTheRunbookSettlesIt` has further seeds with a short log, and now demands commits with any one voter dead before the runbook.
`TestASideOfATieIsSetAsideBeforeASnapshotReplacesIt` replaces a test that demanded the bug.
