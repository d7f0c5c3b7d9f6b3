# A worker whose machine was suspended ran a recorded step again (K2)

Found by the review of the whole system at `83aab9c`.

## How it showed

A worker's machine was suspended between two steps. Another took the run over and recorded its call. The first woke, and made that call again.

## Cause

The lease was counted on the monotonic clock alone, which stands still during a suspension.

## Fix

A holder counts whichever of its monotonic clock and its wall clock has come further: `driver.Since` in Go, and `leaseClock` in TypeScript. That goes for a worker's lease, for a job on its way
to a caller or to a handler of `Consume`, and for a group member's lease. The lease is also checked again after `Observe`, which is the user's code and may block.

A suspension that is hidden from both clocks cannot be noticed. A handler that is running at a suspension goes on until its next extension is refused.

## Test

`TestALeaseCountsTheTimeOfASuspension`, and "a worker whose machine was suspended starts no step under its old lease" in `stopped-call.test.ts`. Pops and groups use the same function.

## Cost

A wall clock that is set ahead costs a worker the wait for a renewal, a job an extension, and a group member perhaps its membership. In TypeScript, a jump longer than a job's lease can also stop its handler. No format or message has changed.

## Review

A second reader added `TestAPoppedJobIsInDoubtAfterASuspension` and `TestAGroupMemberCountsTheTimeOfASuspension`. With `driver.Since` on the monotonic clock alone, these two and the lease's test all failed.
The check in `Consume`, and pops and groups in TypeScript, still have no test of their own.
