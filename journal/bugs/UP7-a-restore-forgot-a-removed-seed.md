# UP7: after a restore, a wiped node whose --join named a removed node never returned

Found by an independent test of the operator's tools. The fix of CR2 had caused it.

**Cause.** An empty node believes a caller only if that cluster has had all of its seeds. The layout learned addresses only from
removals, which a restore forgets. Nor did it know other names for them, which was the rest of ND2.

**Fix.** A member that starts has the layout remember those of its seeds that it lacks, unless a node outside the cluster answers
there. So the same flags find the same cluster again, whatever became of the seeds. The cost is one change of the layout.

**Test.** `TestAWipedNodeReturnsThoughNoNodeEverHadTheAddressOfItsSeed`.
