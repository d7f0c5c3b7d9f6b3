# Q1: jobs with one order key ran all at once if a workflow took them

## How it showed

Twenty jobs with one order key were served by `HandleQueue`. All twenty runs were in their first step together, and their effects applied backward.

## Cause

Taking a job for a run finished it, which made the next job of its key ready.

## Fix

A job with an order key leaves a small row behind, which keeps its place in the key's list. Its run vacates the place where it returns its permits: when it ends, or if the job turns out to be a repeat or a dead letter.
The place stays through a continue-as-new, and passes to a fork that takes the run over. The rare run that lives in another partition vacates it by a message.

## Test

`TestRunsFromJobsWithOneOrderKeyGoOneAtATime`, `TestARunKeepsItsJobsPlaceAmongThoseWithOneOrderKey` and `TestARunInAnotherPartitionKeepsItsJobsPlaceToo`.
`TestTakeGivesWhatARunNeedsAndLeavesNothing` expected the next job at once, and now demands that it waits.

## Cost

A run that is paused or blocked holds up its key's later jobs. Jobs, runs and the relay's messages have new fields.
If a route is too long for a run id to carry, its runs live elsewhere, and a recovery that loses such a run or its message leaves the key's later jobs waiting.

## Relatives

- A job's `Priority` orders the queue, and has done so by the time that the job becomes a run. That is unchanged.

## Review

A second reader reproduced the key that a recovery strands, with a route of 512 bytes. It is not mended: `TestAnOrderKeyGoesOnAfterARecoveryHasLostItsRun` is expected to fail.
