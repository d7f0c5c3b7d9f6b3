# NX2: switching off two drained machines stopped the node with all data

Found by an independent test of the last fix of CR1, which had caused it.

**Cause.** Drained nodes counted toward the majority that a silent node might be cut off from.

**Fix.** Only nodes that take replicas count.

**Test.** `TestDrainedNodesMakeNoOtherAMinority`.
