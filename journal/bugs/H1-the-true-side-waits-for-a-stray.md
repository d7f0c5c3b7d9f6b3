# H1: after a power cut, the true nodes waited for one with another history

Found by the review of the whole system at `83aab9c`.

## How it showed

A cluster had grown from one node. That node's early folder was put back, and all three machines rebooted. It stopped its replicas, as it should. The other two had every write, and waited for its report for ever.

## Cause

A replica in doubt needs a report from every node. A node with another history runs no replica and has its links refused, so it never sends one.

## Fix

A node whose layout is of another history, **and has only ever had that one node**, counts in a roll call as an empty disk (`predatesCluster`, `Config.HoldsNothing`).

**Why it holds nothing.** Its layout has no other node and no removal, so the same is true of the last layout that both histories share. In that layout its own replica was the whole directory, and so wrote the next
layout of both. One of the two was written without memory of the other. Our history has this node and others, and every group that it shares with another node was given that node by a later layout. So the folder that it runs from
took no part in our history's groups. Whatever it has acknowledged to them, it has lost, and it is one of the minority that [the proof](../design/old-disks.md#proof) allows to lose data.

**Why that is a report.** The proof asks two things of a report from a node that has lost data: that its earlier processes have ended, and that the round began after that. The other history was shown by a
process on that node, to this very process, and a replica forgets nothing while its process runs. The report has a life of its own, so its first use begins a new round. The node saves no
[claim](K1-folder-left-behind.md), just as an empty disk that saves one and is then thrown away. So the rule does exactly what it would if the operator had already followed the runbook, and had started that node on an empty folder.

**Why no other history counts.** A node can be intact and yet have another history's layout: it saved its own late, rebooted, and believed a stray's. Let a write be on nodes 1, 2 and 3 of five, where 1 is the stray, 2 is such a node, and 3 has an old disk.
If 3 took both for empty, it would elect 4 or 5. The layout of node 2 names a node other than itself, so it is still waited for.

The word of another history lapses once the node shows a layout of another timeline, and after a minute of silence. A replica that hears from the node's own replica goes by that.

## Test

`TestTheTrueSideGoesOnOnceItHasReachedANodeWithAnotherHistory` in `internal/node`, and `TestOnlyANodeThatWasAlwaysAloneHoldsNothing` in `member`. The simulator has no layouts of two histories, so
`TestANodeWithAnotherHistoryCountsAsEmpty` tells its servers which node has strayed. The mutants are `silent-node-holds-nothing` and `any-other-history-holds-nothing`.

## Cost

None in format or protocol. The true side goes on once gossip has reached the stray.

## Relatives

- A replica of the true side that reboots later goes on in the same way, for as long as the stray is up. If the stray is stopped, it is a dead node like any other.
- If the stray had other nodes before, or has admitted some since, rebooted replicas wait for it until an operator follows [the runbook](../../docs/recovery.md#two-histories), unless their group has a leader.
