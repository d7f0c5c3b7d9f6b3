# O7: a scrub cost a group of two its majority

Found by the review of the whole system at `83aab9c`.

**How it showed.** After a recovery had left two nodes, a scrub found a flipped bit that nothing read. The replica set its folder aside, and the partition had no leader until another recovery.

**Cause.** `MayRebuild` checked that all other replicas took part, and not that they were a majority.

**Fix.** A group needs three replicas before it gives one up. In a group of two the damaged replica reports the damage and goes on serving.

**Test.** `TestAScrubDoesNotCostAGroupOfTwoItsMajority` in `internal/node`, and `TestAGroupOfTwoGivesUpNoReplica` in `placement`.

**Cost.** The damage stays until the group has a third replica.

**Relatives.** The only voter of a group that was growing counted its learners as peers, and set its folder aside when its work met damage. It now keeps the folder and opens it again, as any group of one does
(`TestTheOnlyVoterKeepsADamagedDiskWhileItsGroupGrows`). A voter of two that meets damage in its work cannot go on, so it is still set aside, and the other has every write for a recovery.

**Review.** A second reader ran the test in `internal/node` four times on crowded cores, and it passed. Its wait of five seconds stays, since nothing shows that a replica has looked at its group. That wait can hide the bug but cannot fail the test, and the test in `placement` needs none.
