# Q1: jobs with one order key ran all at once if a workflow took them

Found by the review of the whole system at `83aab9c`.

## How it showed

Twenty jobs with one order key were served by `HandleQueue`. All twenty runs were in their first step together, and their effects applied backward.

## Cause

Taking a job for a run finished it, which made the next job of its key ready.

## Fix

A job with an order key leaves a small row behind, which keeps its place in the key's list. Its run vacates the place where it returns its permits: when it ends, or if the job turns out to be a repeat or a dead letter.
The place stays through a continue-as-new, and passes to a fork that takes the run over.
The run always lives in the slot of the place, so no recovery or split can part them.

## Test

`TestRunsFromJobsWithOneOrderKeyGoOneAtATime`, `TestARunKeepsItsJobsPlaceAmongThoseWithOneOrderKey` and `TestARunInAnotherPartitionKeepsItsJobsPlaceToo`.
`TestTakeGivesWhatARunNeedsAndLeavesNothing` expected the next job at once, and now demands that it waits.

## Cost

A run that is paused or blocked holds up its key's later jobs. Jobs, runs and the relay's messages have new fields.
If a run id cannot carry the route, because that is too long or has a closing brace, the run's id has a route of 32 binary digits that is worked out to have the same slot.

## Relatives

- A job's `Priority` orders the queue, and has done so by the time that the job becomes a run. That is unchanged.

## Review

At first such a run had a hash for its id, and lived anywhere. A second reader had a recovery lose it, and the key's later jobs waited for ever.
`TestAnOrderKeyGoesOnAfterARecoveryHasLostItsRun` fails with the hash. Its first form searched for a run in another partition, which there no longer is, so it now loses the run wherever that lives, for 24 keys.
