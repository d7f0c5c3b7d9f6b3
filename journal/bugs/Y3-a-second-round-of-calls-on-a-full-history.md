# Y3: a deploy amid a wide parallel step blocked its run, and so did large failures

Found by a tester of the fix for G14b, on real processes. That fix had named the failures as a relative.

## How it showed

160 branches each made two calls with results of 1 MB, and the worker was stopped in good order during the first. The next worker made all second calls though the history was full. Some could not be recorded, so the run was blocked, repeated them, and never compensated.

## Cause

A worker made the first call of each branch in every activation, since a former holder might have begun it. The room for results that are kept apart is for one call in each branch. And only results were kept apart, while a failure's details can be as large.

## Fix

An activation says when the history is full and no call is in doubt. The worker then refuses each call that is not open and does not compensate. A call's large failure is kept apart as a result is, and the history has only its kind.

That alone left the case as it was on a crowded machine. A worker that is lost, or cannot record its results within the second that a stop allows, leaves every branch's next call in doubt, so the next must make them all.
The room for what is kept apart is therefore counted for each holder.

## Test

`TestOnlyARunWithNoCallInDoubtRefusesItsFirstCalls`, `TestASecondRoundOfCallsAfterALostWorkerIsRecorded`, `TestTheFailuresOfAWideParallelAreKeptApartToo`, and for both SDKs `TestAWorkerFollowsWhatAnActivationSaysOfAFullHistory`.

## Cost

Protocol: one more field in an activation. Format: one more field in a run's row, and what is kept apart may be a failure.
A run can keep 256 MiB more for each worker that it loses in such a step, and a replay holds all of that in memory. Only the limit on a history's steps bounds the sum.
