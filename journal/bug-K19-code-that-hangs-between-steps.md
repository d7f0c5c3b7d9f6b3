# Code that hung between steps looked healthy, and starved its worker (K19)

## How it showed

A run whose code deadlocked between two steps stayed `running`, with no error, and kept its place in the worker even after a terminate. Once such runs had all the places, the worker took no more from that partition.

## Cause

Only a step's code was watched, and a place came back only when the run's code had unwound.

## Fix

Both SDKs block a run whose code has neither taken a step nor returned for 30 s, and give its place back. Go abandons the goroutine, as it does for a step that outlasts its time-out. A lease from before a split can then end too.

Three things are left. Beyond 512 abandoned goroutines, a Go worker keeps further such runs as before. A deferred function that hangs while its run leaves the worker is not noticed. And the error has no stack.

## Test

`TestCodeThatHangsBetweenStepsBlocksItsRunAndHoldsUpNoOther` and `stuck-code.test.ts`.

## Cost

Code that computes for over 30 s between two steps now blocks its run. A call just before the hang may be repeated, under its key, at each retry. Each branch joins and leaves a list in Go, which was not measured. No format or message has changed.
