# OP1: a drain put two replicas into one zone

Found by an independent test of the operator's tools.

**Cause.** The best target was chosen among the nodes that answered just then.

**Fix.** A sound group waits for a node that is away, is not lost and has a better zone. The operation names that node.

**Test.** `TestADrainWaitsForTheNeighborInItsZone`.
