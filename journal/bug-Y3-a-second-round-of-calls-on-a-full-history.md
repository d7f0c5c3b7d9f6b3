# Y3: a deploy amid a wide parallel step blocked its run, and so did large failures

Found by a tester of the fix for G14b, on real processes. That fix had named the failures as a relative.

## How it showed

160 branches each made two calls with results of 1 MB, and the worker was stopped in good order during the first. The next worker made all second calls though the history was full. Some could not be recorded, so the run was blocked, repeated them, and never compensated.

## Cause

A worker made the first call of each branch in every activation, since a former holder might have begun it. The room for results that are kept apart is for one call in each branch. And only results were kept apart, while a failure's details can be as large.

## Fix

An activation says when the history is full and no call is in doubt. The worker then refuses each call that is not open and does not compensate. A call's large failure is kept apart as a result is, and the history has only its kind.

## Test

`TestOnlyARunWithNoCallInDoubtRefusesItsFirstCalls`, `TestTheFailuresOfAWideParallelAreKeptApartToo`, and for both SDKs `TestAWorkerFollowsWhatAnActivationSaysOfAFullHistory`.

## Cost

Protocol: one more field in an activation. Format: what is kept apart may be a failure.

## Still open: Y3b

If the worker is lost and not stopped, any branch may have begun its next call, so the next worker must make them all. If both rounds together pass 256 MiB, the run is blocked as before. `TestASecondRoundOfCallsAfterALostWorkerIsRecorded` shows it.
More room for each lost worker would end that. It was not tried, since it leaves a run's size, and the memory for its replay, without a bound.
