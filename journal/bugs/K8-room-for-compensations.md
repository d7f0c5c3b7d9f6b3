# K8: a long run ended with compensations undone

Found by the review of the whole system at `83aab9c`.

## How it showed

A run took 7,000 seats, one in each step, and failed. It gave back 5,000, and ended.

## Cause

Compensations had only 2,000 steps beyond the history's limit, and a worker that cannot record a step ends the run.

## Fix

Compensations have 20,000 further steps, and the last MiB of the reserve is kept for those with small results. If not even a step's failure fits, the partition pauses a run that is compensating or has had effects, and says why. That needs no change in either SDK.

A history must fit in one message, so some bound is left. A run that reaches it cannot go on by itself: an operator must undo the rest.

## Test

`TestEveryStepOfAFullHistoryCanBeCompensatedAndThenTheRunIsPaused`, `TestCompensationsWithLargeResultsLeaveRoomForTheOthers` and `TestARunThatFillsItsReserveWithFailuresEndsOnlyIfItHasNothingToUndo`.

## Cost

Format: a history can have 32,000 steps, and a claim 15.5 MiB. Speed was not measured.

## Relatives

The TypeScript worker gets the same answers from the partition. A compensating `Commit` whose large result does not fit is still recorded as failed, and the run's error says so. A `Call` whose outcome does not fit blocks its run, which does not end either.

## Review

A second reader reran the case that first showed the bug, and ran the new tests nine times on crowded cores. Nothing failed.

Later, runs in Go and in TypeScript filled their histories with over 8,000 calls, and compensated them all. Their workers were replaced on the way, and for Go the node was restarted. With results of 900 bytes from each compensating call, the TypeScript run was blocked after 3,400 of them, as described above. With either part of the fix taken out, a test fails.
