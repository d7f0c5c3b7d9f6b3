# NX5: a nearly full disk made a drain put two replicas into one zone

Found by an independent test of the fix that has placement heed free room, which had caused it.

**Cause.** Nodes without room were left out before the zone was chosen.

**Fix.** A move that is not urgent waits for room in the right zone, as it does for a node that is away. The status says so.

**Test.** `TestADrainWaitsForRoomInItsZone`.
