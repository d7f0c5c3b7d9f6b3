# T2: a TypeScript run whose error could not be stored was replayed for ever

Found by the review of the whole system at `83aab9c`.

## How it showed

A workflow threw an error that broke a limit, as with over 1 MiB of details. The run stayed `running`, showed no error, and was replayed in a tight loop.

## Cause

A refused end was replaced by the refusal only if it was not itself a failure. Otherwise the run was handed back.

## Fix

Any refused end is replaced once, as in Go.

## Test

`unstorable-failure.test.ts`.

## Cost

None. The run's failure is the refusal, so the original's message and codes are not kept, as in Go.

## Relatives

Go was right already.

## Review

A second reader threw 3 MiB of details from the workflow, a compensation and a commit, a message of 3 MiB, and 3,000 causes of 6 MB in all. Each run failed after one execution.
