# T4: in TypeScript, a bug in a step failed the run for good

Found by the review of the whole system at `83aab9c`.

## How it showed

A `ReferenceError` in a step with `maxAttempts` used up the attempts. The run compensated and failed before the mended code came.

## Cause

Only what the workflow's own code threw was asked whether it is a bug.

## Fix

The same four classes of error now block the run when a step's code throws them. In a call, a `TypeError` with a `cause` and a `SyntaxError` stay ordinary failures, since `fetch` throws those in an outage.

## Test

`bug-in-step.test.ts`.

## Cost

A library that throws a bare `TypeError` or `RangeError` for bad data blocks the run, until the step wraps that in a `PermanentError`.

## Relatives

In Go a panic in a step already blocks the run.

## Review

A second reader read from null in a commit, and in a call within `parallel`, and both blocked the run. A `fetch` that failed, and a `PermanentError` around a `TypeError`, failed their steps as they should.
