# A1: a fork lost the end of a child that was still on its way to its source

Found by a second reader who tried to break an earlier fix.

## How it showed

A child's start used a run that had already completed. The parent was forked before the answer came, and the fork's wait failed with `not_found`. No retention had to pass.

## Cause

After [H13](bug-H13-forks-keep-children.md), a fork asks for each child whose end its source lacks. A run that has ended answers a start at once and keeps no note of it, so nothing led from the start's uid to that run.

## Fix

A source passes an end that comes after the fork on to its heir. Messages between two slots keep their order, so that end comes before the answer to the fork.

## Test

`TestAForkGetsTheEndThatIsOnItsWayToItsSource`. Five of its six orders failed without the fix.

## Cost

Such an end reads two rows for each fork in the chain. Speed was not measured.

## Relatives

A fork of a fork, and an end that is on its way for longer than the child's retention, are in the test. The source must still have its row when the end comes, so it must not have been replaced or removed by then.
That is still open. `TestAForkGetsTheEndThatIsOnItsWayToASourceThatWasReplaced` shows it, and is expected to fail. The end would have to find the heir through the replaced run, and no code was tried.
