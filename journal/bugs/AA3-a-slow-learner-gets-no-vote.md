# Under steady writes, a learner with a slow disk or a far link never got its vote

Found by a tester of the core, on real processes.

## How it showed

A node whose syncs took 200 ms, or whose round trip was 300 ms, was wiped under a light load. It followed the log a fraction of a second behind, and stayed a learner until the writes paused.
The loss of one more node then stopped the partition. A move onto such a node did not end either.

## Cause

A member kept up only if it had all that was applied 100 ms earlier. A learner gets entries once they are committed, so it always trails by a round trip and a sync.

## Fix

The leader also times each member in rounds, as the Raft thesis does. A round ends when the member has all that was applied at its start. A member also keeps up if its last three rounds each took under 2.5 s,
after which a disk counts as stalled, and the present one has not outlasted the last. So a fast member that stops is given up as soon as before.

This decides only when the seats change. The joint table makes that safe however far a new voter trails, and the rules for old disks are untouched.
An outgoing leader may hand over to such a member. `HandOverTo`, which nothing has to wait for, keeps the old rule.

## Test

`TestASlowLearnerGetsItsVoteUnderLoad` and `TestAGroupMovesOntoASlowDiskUnderLoad` wait in vain without the fix. `TestALearnerThatTrailsByManySecondsGetsNoVote` fails if a round may take any time.

## Cost

No format or message has changed. Where a quorum needs the new voter, writes wait for as long as it trails, and so they do while it is handed the lead.
A learner that trails by more than 2.5 s still waits for a lull.
