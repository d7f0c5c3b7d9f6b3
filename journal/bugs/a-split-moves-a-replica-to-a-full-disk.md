# A split moved a stalled replica to a disk without room

**Found by** the test of stalled replicas, once splits had been made to wait for room. No release has it.

**How it showed.** A replica had stalled, its partition was to be split, and all spare nodes were nearly full. The replica was moved to
one of them, and the split then waited for room on that node.

**Cause.** Any operation that waited for a stalled replica let it go to a node without room. A split gains nothing by that.

**Fix.** A split that has yet to divide its partition no longer counts there. The replica moves once a node has room.

**Test.** `TestAStalledReplicaGoesToANodeWithoutRoomOnlyIfAnOperationWaitsForIt`, in two cases of a split.
