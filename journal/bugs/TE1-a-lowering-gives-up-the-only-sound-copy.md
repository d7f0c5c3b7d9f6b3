# Going to one replica deleted the only sound copy

Found by an independent test of the fix of RW2. Two copies had rotted, and the third node was down. Once it was lost, the lowering gave its replica up, and an acknowledged key was on no disk.

**Cause.** `lower` waited for the scrubs of the staying replicas that were well, and so for none if none was. The placement model had the same excuse.

**Fix.** A lowering needs as many replicas that have passed a scrub as the group should have. With fewer, a lost one is replaced on a spare node, as in any group.
At first it only waited, and so five with two lost and one rotten never became three (TN4).

**A rule that was taken back.** During a tie of digests, the replica of a drained or lost node counts as broken, and is replaced from the leader, which may be the wrong side.
So for a while no move began in a tie, and one under way kept its voters. The directory knew a tie by the words of a replica's problem, which an outvoted replica's sound peers have too.
An independent test then had a wrong replica taken back, lead and answer (TN5), a lost node never replaced (TN1), and the runbook cost a majority (TN3). The replicas must say which they have.

**Tests.** `TestALoweringKeepsALostReplicaWhileTooFewOthersAreSound`, `TestALoweringWithTooFewSoundReplicasMakesOneOnASpareNode`, and the model's rules.

**What was kept of it.** A replica's status now says that it disagrees and has not been outvoted. Such a replica is not broken, so its drain waits for the tie as every other move does (`TestADrainGivesUpNoReplicaWhileTheyDisagree`).
At first only its own word counted, so a restart or a pause ended the wait, as an independent test showed (TNN1). Any member's word counts now.
That left a move under way and a lost node, for which [the group itself now has a rule](../design/ties.md).
