# A follower on a disk that was over half full never caught up, or gave up its vote in vain

Found by an independent test of operations. After a restart, such a follower refused each snapshot, stopped, and was never replaced (OP14). After damage, it first gave up its vote, and then did the same (OP22).

**Cause.** A snapshot needs room beside the old state, even one that was set aside. A stalled replica was replaced only while an operation waited for it. Nothing asked about room before a rebuild.

**Fix.** See [room for snapshots](../design/room-for-snapshots.md). The follower keeps running and voting, and moves to a spare node after `--replace-after`. A damaged folder makes way for its replacement.

The simulator then showed that a replica which met damage as it opened forgot its limits, and so had room for nothing. Its stop at the first snapshot had hidden that.

**Tests.** `TestAFollowerWithoutRoomForASnapshotKeepsItsStateAndItsVote`, `TestADamagedFolderMakesWayForASnapshotOnlyIfThatThenFits`, `TestADamagedFolderThatAVouchGaveUpMakesNoWay`,
`TestAReplicaThatCannotMendIsRebuiltOnASpareNode`, `TestADamagedReplicaKeepsItsVoteUntilANewCopyFits`, and two stories of the simulator in `cramped_test.go`.
