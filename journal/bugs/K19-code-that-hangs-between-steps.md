# Code that hung between steps looked healthy, and starved its worker (K19)

Found by the review of the whole system at `83aab9c`.

## How it showed

A run whose code deadlocked between two steps stayed `running`, with no error, and kept its place in the worker even after a terminate. Once such runs had all the places, the worker took no more from that partition.

## Cause

Only a step's code was watched, and a place came back only when the run's code had unwound.

## Fix

Both SDKs block a run whose code has neither taken a step nor returned for 30 s, and give its place back. Go abandons the goroutine, as it does for a step that outlasts its time-out. A lease from before a split can then end too.

Two things are left. Beyond 512 abandoned goroutines, a Go worker keeps further such runs as before. And the error has no stack.

## Test

`TestCodeThatHangsBetweenStepsBlocksItsRunAndHoldsUpNoOther` and `stuck-code.test.ts`.

## Cost

Code that computes for over 30 s between two steps now blocks its run. A call just before the hang may be repeated, under its key, at each retry. Each branch joins and leaves a list in Go, which was not measured. No format or message has changed.

## Review

A second reader found two faults in Go, and both are mended.

- **A worker with a backlog blamed healthy runs.** With one processor and a bound of 5 s, 24 runs that each needed half a second were reported 37 times as hanging. A tick now counts only by the share of a processor
  that a goroutine gets: `TestCodeThatWaitsForAProcessorIsNotTakenToHang`. So a real hang is noticed later in such a worker. Time that other processes take from the worker still counts.
- **A deferred function that hung kept its run for ever**, also one that only wanted to wait for a signal. It is now abandoned like other code, the run goes on, and the worker logs an error:
  `TestADeferredFunctionThatHangsKeepsNoRunInTheWorker`.

Both tests failed before. The TypeScript worker was only read: it counts just while code awaits something that is no step, and a pause of more than a lease takes its runs from it first, unless the cluster is paused too.
