# A deploy made a call in a parallel step twice (G1, N3)

Found by the review of the whole system at `83aab9c`.

## How it showed

Version 1 opened a wait in a branch. Version 0 took the run, began the old call, and was stopped. Version 1 was then told true, and made the new call under
another key. At the next replay it was told false, and the run was blocked for good. Both SDKs did this.

## Cause

A question in a branch was answered from the lowest stamp in its parallel step. The old worker had left none. Home had lowered the run's version, but the
worker did not look at that, and home capped the version that the new steps needed in place of refusing them.

## Fix

The answer comes from the lower of that stamp and the activation's version. A true that has had an effect has raised `NeedsVersion`, below which the run's
version never falls, so it stays true. Home refuses a step that needs more than the run's version.

Two relatives were real, and are fixed too:

- **A forgotten stamp.** A claim dropped an open commit whose postponement was over. If that had the parallel step's only low stamp, false became true. A step in a branch that was once put off now stays open.
- **A refused nested parallel step.** Whether it has room depends on which branch comes first. A holder could begin a call in it and be lost, and the next could refuse the whole step,
  as if no arm had begun. A call that is the first step of an arm of a nested parallel step is now opened before its code starts, and a parallel step with a trace in the history is never refused.

## Test

`TestACallUnderWayInABranchKeepsItsKeyWhenANewerWorkerBeganTheParallel`, `TestANestedParallelThatHasBegunACallIsNotRefused`, their twins in `rollback-branch.test.ts`,
`TestAStepThatWasPutOffInABranchKeepsItsStamp` and `TestAStepOnAPathAboveTheRunsVersionIsRefused`. Half of the bookings of `make chaos`, and half of the sales of `make verify`, now ask in a branch after a wait.

## Cost

One more commit for a call that begins an arm of a nested parallel step. Speed was not measured. Two rules of [the protocol](../../docs/protocol.md) have changed, and no message has.

## Review

A second reader started and stopped Go workers of three versions at random for 40 s, half of them by closing their clients. The 486 runs asked for their version in branches, in nested branches
and after the join, and a quarter of the calls failed. No payment was made under two keys, and no run was blocked. One was paused as a suspect, after seven of its workers had died.
The changed deploys of chaos and verify were read: each keeps its old path for half of the runs, and no check was loosened.
