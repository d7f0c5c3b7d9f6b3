# The command line said "not applied" of writes that had applied, and of runs that went on

Found by the review of the whole system at `83aab9c`.

## How it showed

- O8: `keelson kv add balance 100 >/dev/full` exited with 1, and the balance had risen.
- H5: `keelson workflow await` exited with 1 at its time-out or at Ctrl-C, as for a run that has failed.

## Cause

Every error that was not a refusal with an unknown outcome got the exit code 1.

## Fix

A session notes that it has made a change, and any failure after that exits with 3, with `outcomeUnknown` in JSON. An await exits with 1 only if the run has ended badly or the request is invalid. A restore whose call got no answer has an unknown outcome.

## Test

`TestNoFailureAfterAChangeSaysThatNothingWasApplied`, `TestARestoreThatGetsNoAnswerMayHaveFoundedItsCluster` and `TestAnAwaitSaysThatARunHasFailedOnlyIfItHas`.

## Cost

Scripts see 3 in place of 1 in these cases, also when a verb of `cluster` stops waiting for what it has begun.

## Relatives

- `redrive`, `discard` and `end-lease` with `--all` exit with 3 when they break off after some jobs.
- An await whose token ends, which cannot connect, or which cannot print its result exits with 3 too.

## Review

A second reader ran twelve commands with their output on a full disk. The seven that had made a change exited with 3, as did two awaits that timed out.
Two reads, and a `stream consume` that had printed nothing, exited with 1. The fix held.
