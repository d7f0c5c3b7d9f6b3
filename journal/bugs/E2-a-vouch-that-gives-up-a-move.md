# E2, E3: a vouch for disks from before a move

Found by a tester of the core, on real processes.

## How it showed

Two nodes of three were drained, and all lost power. The two came back with disks from before the drain, were vouched for, and acknowledged a write.
When the others returned, the two deleted their replicas, and nothing reported it (E2).

If the node that the groups had left was up, `vouch --all` and `recover` each pointed to the other (E3).

## Cause

E2: a vouch began an era in each group, and changed nothing in the layout. So the layout that it had given up still descended from the nodes' own. They took it, and it said that they had left.

E3: the old disks waited for a node that had no replica any more. The test for a standstill took it for one that would soon report.

## Fix

A node on which the directory was vouched for writes a layout with a new timeline, as soon as the directory has a leader. One that was given up is then [another history](../design/two-histories.md), which both sides report.
The node saves that it owes this before it vouches, so a kill does not undo it (lead 46, `TestTheTimelineAfterAVouchIsBegunThoughTheNodeHasRestarted`).

That does not help if the directory was not vouched for, or if the others return first. So a node never deletes a replica that knows of a later vouch than its group's leader does. It sets the folder aside, and reports two histories while that is there.

A node that neither has a replica nor should have one now counts as silent for that group. The status also names the silent nodes that the group has moved to.

## Test

`TestAVouchThatGivesUpAMoveBeginsAnotherHistory`, `TestAReplicaThatWasVouchedForAfterItsGroupHadMovedIsNotDeleted` and `TestDisksFromBeforeAMoveCanBeVouchedForBesideTheNodeThatLeft`.

## Cost

A silent node that has any change of the layout which the vouch gave up no longer comes back by itself. An operator must choose between the histories.
A replica that has moved away after a vouch is deleted only once its group has a leader. A node's identity has a new field.

## What is left

The nodes that the groups had moved to are a majority of their own, and no vouch can reach them. Once they return, they serve their history, which lacks what was written after the vouch.
That is reported, and the writes are kept on disk, but an operator has to bring the two together.

No rule can prevent it. Those nodes see just what they would if the two that had left were dead and nobody had vouched, and then they must serve, since a majority is enough.
They could hear of the vouch only from a node that took part, and the network may delay that for any time.
