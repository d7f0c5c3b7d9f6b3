# Moving a group

A group has to follow its placement to other nodes, one replica or all at once, and between 1, 3 and 5 replicas. Any node may die at any
step, the placement may change again in the middle, and every node hears of it in its own time.

## The group moves itself

The directory only says where a group should be. It could have sent each step as an order, but then a move would need the directory
to be up throughout, and the directory's own group would be a special case. Instead the leader looks at its members ten times a second,
and logs one new table for the next step (`move.go`):

1. **The table records the placement.** From then on any leader can finish the move, and one with an older layout cannot turn it back.
2. **A node without a member asks to join**, exactly as one with an empty disk always has, and gets a learner and a snapshot. Only the nodes
   of the table's placement are admitted, which keeps a removed member out whatever its own layout says.
3. **A joint table** seats the learners that keep up. A quorum is now a majority of the old voters and one of the new.
4. **The old voters go.** A leader among them hands over first, so there is no election.
5. **The table says that the placement is reached.** Only then does the controller let the old nodes delete their folders.

## One voter at a time, or a joint table

We had planned on one voter at a time, as a member with a lost disk was replaced until then: remove the old, then seat the new. To
put D in C's place beside A and B there are three ways, and each has a window of a commit or more.

| | voters in the window | stops for good if |
|---|---|---|
| seat D, then remove C | three of A, B, C, D | C is dead, and D's disk fails |
| remove C, then seat D | both A and B | the disk of A or B fails, even if C comes back |
| joint | two of A, B, C, and two of A, B, D | two of the old or two of the new fail |

One could choose between the first two by whether C is dead, but a leader cannot know that. And from one replica to three, either way passes
through a group of two that needs both. So we chose the joint table, on paper; the first two were not built for moves. It also needs fewer
rules, as any set of voters becomes any other in one step, and replacing a disk is now the same mechanism.
`TestAnyOneDiskMayBeLostAsSeatsChange` has both stories.

## Which voters come next

If every node of the placement is ready, those. Until then the group keeps its size, and ready learners relieve voters that are leaving, the
dead first. So a target that never comes holds up no other, and a group of one never becomes a group of two. No step may lower the number of
voters that keep up, except to the new size: five do not shrink onto three of which one is dead.

A member keeps up if it has all that was applied 100 ms ago, or [trails steadily by less than 2.5 s](../bugs/AA3-a-slow-learner-gets-no-vote.md).

A learner that has been silent for 10 s, or whose node has left the placement, is dropped.

## Why arriving takes an entry of its own

Raft does not sync a commit index by itself. When a group of one moves from A to B, B commits A's removal, and might forget that in a power
cut. It would wake in the joint table and need A's vote, and A's folder would be gone. But every entry is synced together with the commit
index of its time. So once one more entry is committed, any log that can be elected knows of the removal.

The same gap can open without any deletion. The removed members know that they are, and are silent; the new ones have the entry, and the
only one who knew it to be committed is down. So each table names its own entry, and a replica with no leader that hears of a table which it
holds commits up to it (`commitNewestTable`).

## A removed member

A member's id holds the version of the table that added it. So a replica can tell a removed member from one that it has yet to hear of, and
ignores the first. The leader tells a member of its removal. One that misses this finds out by calling the roll, two seconds after its
last heartbeat. It then serves nothing. If its node is given the group again, it joins as a new member.

## Clocks

Log time counted a majority of all members' clocks. With learners on other nodes that is wrong both ways: two learners could outvote
a group of one, and a dead one would keep it from ever reading the time. Now only voters count, and in a joint table the new ones.

[old-disks.md](old-disks.md) has what moves mean for the roll call, which took more thought than the rest together.

## How it was checked

- Thirteen of the rules here and in the roll call were taken out in turn, and a pointed test failed each time.
- `TestChaosWhileMoving` passed 1,000 seeds, in which 4,675 moves arrived.
- The [simulator](simulator.md) played 1,500 seeds with moves, removals and splits, of which five failed. One was a real [bug](../bugs/bugs.md).
  In the others the audit was too slow: calls that were routed by a very old layout waited out a time-out at nodes that had been removed,
  where a real connection is refused. (Three of the four were looked into.) The simulated call is now refused too. After that, 500 seeds passed
  with tiny limits and 800 with the real ones: together 4,514 moves, 1,686 splits, 1,012 removals and 214 dead nodes replaced, under 29,327 faults.

## Limits

- A joint table cannot be turned back. If most of the new voters are lost in it, the group waits, as it would a moment later. If most of the old
  ones are, it waits as it would have a moment earlier: a dead or wiped member counts against the group until the table is no longer joint.
  Nothing less stops it (`TestEachNodeFailsInAJointTable`).
- Nothing moves without a leader. After a power cut that also kills a node for good, the others wait for that node, or for an operator to vouch.
- A group of one that moves depends on both nodes while the table is joint.
