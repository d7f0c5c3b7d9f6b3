# V1: a run waited for ever for a child that its own step had replaced

Found by the review of the whole system at `83aab9c`.

## How it showed

One branch waited for a child, and another replaced it in a step. The child was terminated, and the wait stayed open.

## Cause

The child's end was delivered at once, to a second copy of the parent. The step then saved its own stale copy over that.

## Fix

A step saves its run before its effects, and loads it again after them, if any of them may replace a run. It already did so for a signal to itself.

## Test

`TestAStepThatReplacesAChildEndsTheWaitForIt`.

## Cost

One more write and read of the run's row in a step that has a start with a policy, or a signal with a start. Speed was not measured.

## Relatives

No other effect that a step may have can end a run.

## Review

A second reader sent random commands through the views for over six minutes, on two replicas with splits and restarts, and with the commands that used to show this bug. Nothing failed.
