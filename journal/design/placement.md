# Placement

Something must decide where replicas and leaders go, replace dead nodes and split partitions. It must survive its own death at any
step, cost nothing with 1,000 nodes, and above all do nothing when nothing is wrong: a move copies a whole replica, and a hand-over
holds up writes.

## One function, and no state but the layout

`placement.Planner.Decide` takes the layout and the nodes' statuses, and gives the next layout and some hand-overs. The controller
calls it in rounds on the node that leads the directory, and writes the result by compare-and-swap.

An operation is not a job with a record of its own. It is a difference between what the layout asks for and what it has: a node's
`duty`, a partition's `split_at`, `arriving` or `other_half`. So there is nothing to resume after a crash, a drain is taken back by
setting one field, and any node can list the operations, also while the directory is down.

The planner remembers one thing: how long each finding ("node 7 is silent", "this move would pay") has held without a break. That is
counted in rounds and not by a clock, so a controller that was paused blames nobody for it. A new controller starts from zero.

## The rule

In this order, with at most 2 moves for each node and 32 for the cluster:

1. A node that has been silent for `replace_after` is lost, unless half of the nodes are silent.
2. A replica that is unwanted (lost or drained) *and* of no use is replaced at once, even in the middle of another move. That cannot
   weaken its group. Every other move waits until all of the group's replicas are well. One that holds up an operation for `replace_after`
   is [replaced too](../bugs/O10-O11-O12-operations-wait-for-ever.md).
3. Groups get the right number of replicas, and leave drained nodes.
4. A replica leaves a zone that has two more of its group than another has.
5. A replica or a lead moves if that has paid for all of `balance_after`. [Zones](zones.md) adds where leads go, and which of a group's zones it must have.

A replica always goes to the lightest node in the zones that have the fewest of its group. It weighs 1, and 1 more for each 2,000
commands a second and each 2 GiB. Those two rates are guesses, not measurements: they make a partition at peak weigh about ten idle ones.

A shift **pays** if the receiver ends up lighter than the giver was by 15% (and by 0.5), and if the piece weighs at least half of the
giver's mean piece. Each such shift lowers the sum of the squared loads, so with steady loads they end.

## What each part of "pays" is for

These are from the model cluster of the tests, not from real nodes: an hour, the mean of five seeds, with 10% of noise on each reading.
A cell has **moves / hand-overs / the busiest node's commands over the mean**. The first column is the benchmark's shape, with a hot slot of a tenth of the
load that moves every 100 s. The others have 24 partitions on 6 nodes, and a hot slot of 23%.

| rule | 5 partitions, 15 nodes | it moves every 20 s | every 10 min | it stays |
|---|---|---|---|---|
| no balancer | 0 / 0 / 1.40 | 0 / 0 / 1.23 | 0 / 0 / 1.23 | 0 / 0 / 1.23 |
| any gain, at once | 776 / 131 / 1.40 | 2,067 / 3,341 / 1.21 | 283 / 1,610 / 1.11 | 203 / 1,576 / 1.11 |
| any gain, after a minute | 21 / 4 / 1.40 | 229 / 93 / 1.28 | 46 / 51 / 1.16 | 6 / 4 / 1.12 |
| 15%, at once | 23 / 4 / 1.40 | 629 / 946 / 1.22 | 21 / 28 / 1.17 | 3 / 3 / 1.17 |
| 15%, after a minute | 26 / 4 / 1.40 | 13 / 1 / 1.23 | 9 / 19 / 1.23 | 1 / 2 / 1.23 |
| 5%, after a minute, no small pieces | 0 / 0 / 1.40 | 117 / 47 / 1.27 | 21 / 19 / 1.18 | 3 / 2 / 1.17 |
| **15%, after a minute, no small pieces** | 0 / 0 / 1.40 | 0 / 2 / 1.23 | 0 / 13 / 1.23 | 0 / 1 / 1.23 |
| 30%, after a minute, no small pieces | 0 / 0 / 1.40 | 0 / 0 / 1.23 | 0 / 0 / 1.23 | 0 / 0 / 1.23 |

- Neither a margin nor a wait keeps the benchmark's cluster still. All that can move there is the directory, and it flees from each
  hot spot to no effect. Hence the rule about small pieces.
- A keen balancer can be worse than none: 1.27 and 1.28 against 1.23, for hundreds of moves.
- The price of our choice is in the last column: it leaves a node 23% above the mean where 11% could be had.

With 1,500 nodes and 2,000 partitions in three zones, 600 nodes joining, 50 dying and 50 being removed, it made 1,799 moves. The new
nodes' share is 1,800 replicas.

On real nodes we ran 70 s at peak with three shifts of the hot spot, five of `failover.json`'s faults, and `balance_after` and `split_after`
cut to 2 s. The controller decided nothing.

## When a split helps

For load we can know beforehand. A leader keeps the slot of every 32nd command, 512 in all, and reports the slot that divides them most
evenly. A partition is split only if the smaller half would get a fifth, so a hot slot is cut free at most once or twice. The limit
is 25,000 commands a second: a partition at peak applied 17,200 to 20,100.

For size we cannot, since a key ends in its slot and so no range of the store is one slot's. So the split is tried, and both halves
remember the size of the whole. One that stays above three quarters of that is not split again until it has doubled. That also covers
the time in which it has not yet swept out the other half.

## What watching costs

The controller asks each node for its status every 8 rounds, and the nodes of an operation every round. A round is 250 ms, or 1 ms for
each node if that is longer. So it never asks more than 125 idle nodes a second, and hears of a death within 2 s in a small cluster and 8 s
with 1,000 nodes. Nodes could report by themselves, but then each would need a timer and would have to know who leads the directory.

With 252 idle nodes, where that rate is reached, the busiest node used 61 ms of CPU a second and the median one 3.3. Deciding for 999 nodes
takes 10 ms, once a second.

At 10,000 nodes, on paper: a survey would take 80 s and a round 10 s, so that 32 moves at once would be far too few, and each change
would send some 400 kB of layout to every node. The layout would have to travel as differences, and the bound grow with the cluster.

## Wrong guesses

- Founding took the lightest nodes, and among equals the lowest ids. With 12 nodes in 4 zones the last free nodes were all in one zone, and
  the balancer began with two moves. Equals are now taken from each zone in turn.
- The first controller asked at most 256 nodes at once, and went through them in order in each round. Reading it again showed that an
  operation which concerns more would never have heard from the rest. Questions now wait in line.
- A move with more nodes on one side than on the other was listed as a change of the number of replicas. But so is one whose first target
  died. The layout now says which it is.
- The rate of commands began at 0 on a new replica and stayed high on a half of a split, so the replicas of one group reported 39 and 223.
  It now starts afresh in both cases, and averages only the past that it has.
- `cluster remove` reported the end 10 s late if it happened to follow the node that was removed, since nobody sends that one the new layout.
  A node that asks for statuses now fetches any newer layout that they show.

## Left out

Leads are only ever passed between two nodes, so a chain that needs two hand-overs to gain anything is not found. Nodes count as equally
strong, and free disk space is not looked at. Reads do not count as load.
