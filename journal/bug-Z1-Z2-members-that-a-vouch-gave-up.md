# Z1, Z2: a move that a vouch had given up left a group without a way on

Found by a tester of the fix for [E2](bug-E2-a-vouch-that-gives-up-a-move.md), on real processes.

## How it showed

- Z1: two old disks were vouched for, on nodes without the directory. The others returned with a layout by which one of the two had left. The group had no leader with all nodes up, and `vouch` and `recover` both refused.
- Z2: a node that had joined in such a move came back, and was never rebuilt. The group stayed at two working replicas.

## Cause

The newcomer was a member only of a table that the vouch had given up. No leader judged it, since it was no peer, and no later table removed it (Z2).
The test for a majority went by that table, since its version was the highest (Z1).

## Fix

A leader tells a caller that is a member only of a void table to be rebuilt, and the caller keeps its folder as `diverged-…`. The leader has committed in a later era by then, so this is the [rule for silent members](bug-R5-S1-silent-nodes-are-fenced.md), and only reaches one more of them.

A table now ranks by the latest era in which its holder has applied anything. So the status finds that the group has lost its majority, and `cluster recover` takes the vouched replica, which has the highest term.

## Test

`TestAGroupThatALayoutTakesAVouchedVoterFromCanBeRecovered` and `TestANodeThatJoinedInAMoveWhichAVouchGaveUpIsRebuilt`. The simulator has `TestANodeThatJoinedInAMoveWhichAVouchGaveUpBreaksNoPromise` for Z2, which catches the mutant `void-member-is-not-judged`. It has no story for Z1.

## Cost

None in format.

## What is left

In the case of Z1 the group still needs a recovery, though it lost nothing by that in the test. So the script that first showed it still fails, and Z1 stays a known issue
(`TestAGroupThatALayoutTakesAVouchedVoterFromGoesOnByItself`). To heal by itself, a vouched replica would have to go on running where the layout no longer wants it. That was not tried.
