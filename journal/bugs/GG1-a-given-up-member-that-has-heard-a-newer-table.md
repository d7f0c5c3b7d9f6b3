# GG1: a member that a vouch had given up waited for good, once it had heard of a newer table

Found by a second reader of the fix for [Z1](Z1-Z2-members-that-a-vouch-gave-up.md), on real processes.

## How it showed

A vouch for old disks gave up two moves, and the silent nodes returned. Two replicas of a partition stayed unproven with all nodes up, so the group never made its moves again.
It committed only thanks to a replica on a node that counted as drained. Removing that node stopped the partition until a recovery. No write was lost.

## Cause

A leader told a given-up member to be rebuilt only if its roll call carried the void table. But a follower's report could give it the vouched history's table first.
That table has the higher era and a lower version than the one that added the member. So the member was neither void nor removed, and nobody judged it.

## Fix

The leader also goes by the caller's id, which holds the version of the table that added it (`isVoidMember`). The verdict is the same as for Z2, and the folder is kept as `diverged-…`.

No member of the leader's own history can be hit, even by a leader that is deposed and does not know it:

- A member that joined by right after the leader's table knows the table that added it, which is newer than the leader's. Such a caller is left alone.
- As before, the caller's log must end in an earlier era than the leader has committed in. So it has acknowledged nothing in the leader's era or a later one.

Whoever is judged now would have been judged before, had the leader heard its call ahead of a follower.

## Test

`TestAMemberThatAVouchGaveUpIsRebuiltThoughItHasHeardOfANewerTable` fails without the fix. The script that first showed the bug now passes. The simulator has no story for this order of messages.

## Cost

None in speed, format or protocol.

## Removing the drained node (lead 63)

`cluster remove` went by the layout alone, in which such a node holds nothing. On whole nodes it was removed at once, and the group that needed its vote then had no leader with all nodes up.

The controller now also waits until no group's newest table of members has a voter on the node, and the status names the group. `TestANodeIsNotRemovedWhileAVouchedGroupNeedsItsVote` fails without that. It has only the planner.
The story on whole nodes was run again by hand: the node stayed until the group had moved anew, and was then removed.

**Cost.** A removal can take one more survey of the nodes, which is about two seconds.

**What is left.** The controller knows only the tables of hosts that answer. If every host with the vouched history is down, the node is still removed, and the group can need `cluster recover`.
`cluster drain` still counts such a node as empty, so after a vouch, let `cluster wait` succeed before stopping a drained node.
