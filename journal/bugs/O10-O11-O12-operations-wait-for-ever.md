# O10, O11, O12: a drain, a replacement or a split waited for ever

Found by the review of the whole system at `83aab9c`.

## How it showed

- O12: a leader that had lost the link to one follower kept its leads, so its drain never ended.
- O10: a dead node's replicas were sent to a spare whose disk had failed, and stayed on their way.
- O11: a disk filled during a split. The split waited for the node, and the node's drain for the split.

## Cause

Each operation waited for all of a group's replicas to be well, with no limit, and only a silent node or a failed disk ever ended that wait.

## Fix

**The wait has a limit** (`placement/stalls.go`). A replica has *stalled* once it has been unwell for `replace_after`, while its node answered and its group had a sound leader. The reason does not matter.
The time in which it fetches a snapshot or follows as a learner does not count, so a copy may take as long as it needs. A stalled replica that holds up an operation is replaced, as one on a lost node is.
Its node is then shunned, or two bad spares would pass the replica back and forth. If only shunned nodes are left, they take turns.

The other choice was to let the operation go ahead without the replica. A drain would then end on a group that can spare no node, and a split cannot do without a node that has not saved the layout.

Three cases need not wait that long:

- A leader hands over to a replica that has links to more of the group's nodes, also during a move or a split. No other reason moves a lead to one that has fewer.
  A link is now also checked when a dial fails at once, and not only when it times out.
- A node probes its disk when it cannot save the layout, or lacks a replica that it should have.
- An unwanted replica that is not well is replaced during a split too, once both halves have leaders.

## Test

`TestALeaderThatHasLostTheLinkToOneFollowerCanBeDrained`, `TestADeadNodeIsReplacedThoughTheDiskOfOneSpareHasFailed` and `TestANodeWhoseDiskFillsDuringASplitCanBeDrained` are the three cases.
`placement/stalls_test.go` has the rules. `TestOperationsEndUnderAFaultThatLasts` has a drain, a removal, a split and the balancer's moves in a random order, under a cut link, a failed disk, a full disk or a dead node.
`-first-lasting` and `-lasting-seeds` run more of its seeds.

The model cluster used to allow a move during a split only from a silent node, which was O11. It now allows one from a node whose replica takes no part. Its learners now name their leader, as real ones do.

## Cost

A replica on a full disk may now be copied to another node, though only when an operation waits for it. A cut link costs a hand-over. `ReplicaStatus` has the new field `snapshot_files_left`.

## Relatives

- A spare with a full disk, a split under a cut link, and a move to a node that the leader cannot reach all fall under the rules above.
- Without a spare node an operation still waits for the replica, and names it. With `replace_after` at 0 nothing is replaced.
- The counts and the shunned nodes are in the controller's memory, so a new controller waits once more.
