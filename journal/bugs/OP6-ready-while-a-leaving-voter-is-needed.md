# OP6: /readyz let a rolling restart stop a partition

Found by an independent test of the operator's tools.

**Cause.** Readiness ignored a replica that was leaving its node, though it still voted.

**Fix.** Such a replica counts until its leader has no voter there.

**Test.** `TestALeavingReplicaIsNeededWhileItVotes`. The original case holds.
