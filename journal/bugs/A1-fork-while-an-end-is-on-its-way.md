# A1: a fork lost the end of a child that was still on its way to its source

Found by a second reader who tried to break an earlier fix.

## How it showed

A child's start used a run that had already completed. The parent was forked before the answer came, and the fork's wait failed with `not_found`. No retention had to pass.

## Cause

After [H13](H13-forks-keep-children.md), a fork asks for each child whose end its source lacks. A run that has ended answers a start at once and keeps no note of it, so nothing led from the start's uid to that run.

## Fix

A source passes an end that comes after the fork on to its heir. Messages between two slots keep their order, so that end comes before the answer to the fork.

## Test

`TestAForkGetsTheEndThatIsOnItsWayToItsSource`. Five of its six orders failed without the fix.

## Cost

Such an end reads three more rows, and one for a follower that is gone reads one. Format: the table `heirs`. Speed was not measured.

## Relatives

A fork of a fork, and an end that is on its way for longer than the child's retention, are in the test.

## A source that is gone

At first the end found the heir through the source's row, so the wait still failed if the source, or a fork in between, had been replaced or removed by then. A review of the limits in the guarantees found that.
Now a fork with children has a row in the table `heirs` for each of its predecessors, named by the incarnation that an end is addressed to. A later fork takes those rows over, and they go with their fork's `Child` rows.
`TestAForkGetsTheEndThatIsOnItsWayToASourceThatWasReplaced` failed without this. The first test has five more orders, with replaced and removed sources, and checks that no row is left.
