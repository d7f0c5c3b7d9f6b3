# One full disk of three stayed full after all data was deleted

Found by an independent test of full disks (DK3).

**Cause.** A disk in the minority takes entries to its last byte. Its replicas then cannot open, and so never apply the deletions.

**Tried.** Such a replica was deleted and fetched again once its leader's state was smaller by a third, on the terms of a damaged replica's rebuild. The check held.
But an independent test (NX3) had another program take the freed room too. The group then lacked a voter, and one death stopped it even after the disk was freed. That is worse than the bug.
To ask that the node's own folder be nine tenths of the disk's contents makes that rarer, and does not end it.

**Fix.** The group spares such a follower before its disk is full, and offers it snapshots in place of entries. If one fits only in the place of its state, it deletes its rows,
and keeps its log and its vote. That also ends the rest of OP14, on three nodes without a spare. See [room for snapshots](../design/room-for-snapshots.md).

**Tests.** Those of `replica/spare_test.go`. `TestAFollowerThatDeletesItsStateForASnapshotKeepsItsVote` has another program take the freed room, as NX3 did.
