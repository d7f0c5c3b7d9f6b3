# Z1, Z2: a move that a vouch had given up left a group without a way on

Found by a tester of the fix for [E2](E2-a-vouch-that-gives-up-a-move.md), on real processes.

## How it showed

- Z1: two old disks were vouched for, on nodes without the directory. The others returned with a layout by which one of the two had left. The group had no leader with all nodes up, and `vouch` and `recover` both refused.
- Z2: a node that had joined in such a move came back, and was never rebuilt. The group stayed at two working replicas.

## Cause

The newcomer was a member only of a table that the vouch had given up. No leader judged it, since it was no peer, and no later table removed it (Z2).
The test for a majority went by that table, since its version was the highest (Z1).

## Fix

A leader tells a caller that is a member only of a void table to be rebuilt, and the caller keeps its folder as `diverged-…`. The leader has committed in a later era by then, so this is the [rule for silent members](R5-S1-silent-nodes-are-fenced.md), and only reaches one more of them.

A table now ranks by the latest era in which its holder has applied anything. So the status finds that the group has lost its majority, and `cluster recover` takes the vouched replica, which has the highest term.

## Test

`TestAGroupThatALayoutTakesAVouchedVoterFromCanBeRecovered` and `TestANodeThatJoinedInAMoveWhichAVouchGaveUpIsRebuilt`. The simulator has `TestANodeThatJoinedInAMoveWhichAVouchGaveUpBreaksNoPromise` for Z2, which catches the mutant `void-member-is-not-judged`. It has no story for Z1.

## Cost

None in format.

## The group goes on by itself

At first the group of Z1 still needed a recovery. Now a node runs a replica again that the layout has taken from it, if all of these hold:

- The replica knows of a vouch, and the newest table of members among the layout's hosts is from that vouch's era or a later one, and has a voter on this node.
- Every host has answered, so none can have a newer table.
- The history that the vouch gave up has no leader. If it has one, it may have acknowledged writes too, and the folder is [set aside](E2-a-vouch-that-gives-up-a-move.md) as before.

The group then makes the move anew, and only after that is the folder deleted. Such a replica hands the lead to a host, since neither clients nor newcomers call it.
To Raft it is only a node that has yet to hear of a layout, so no rule of consensus has changed.

`TestAGroupThatALayoutTakesAVouchedVoterFromGoesOnByItself` fails without that. The script that first showed Z1 now passes, with one move and with two.
The cost is that the group waits while the directory or one of its hosts is down. A node that the layout has removed altogether cannot help, and its group still needs `cluster recover`.
