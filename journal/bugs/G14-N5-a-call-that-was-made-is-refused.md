# A call that had been made was reported as refused (G14, N5)

Found by the review of the whole system at `83aab9c`.

## How it showed

A batch charged one order after another until its history was full. The last charge was made, and the code was told that it had been refused. It continued as new, as the
error advised, and charged that order again under another key. Both SDKs did this, and so did a result of over 1 MiB.

## Cause

Home hears of a call only after its code has run, so it judged the limits too late. The worker then recorded the refusal like that of a commit.

## Fix

Home lets a call use half of the reserve, which has grown from 1 MiB to 4 MiB, and says in each outcome whether the history is full. The worker then refuses the next call itself,
before its code runs. It does not refuse the first that a branch comes to in an activation, since a former holder may have made that one.

If home refuses a call that may have been made, the run is blocked, as it is for any other result that cannot be stored. A deploy with a smaller result repeats the call under
the same key. That covers a permanent failure whose details do not fit.

## Test

`TestABatchThatContinuesAsNewInTimeMakesEachCallOnce`, `TestACallWhoseOutcomeCannotBeRecordedBlocksItsRun`, and their twins in `refused-call.test.ts`.

## Cost

`StepOutcome` has one more field, and a history can be 3 MiB larger. A run whose call gives too large a result now waits for a deploy or a cancel, where it used to fail. No request was added. Speed was not measured.

## Review

A second reader ran 150 calls of 100 kB in one parallel step. None that had been made was reported as refused. The run was blocked, and a cancel then ended it, with its compensation.
That block was G14b, which has [a fix of its own](G14b-results-that-are-kept-apart.md).

A former holder could have gone on to a call from a step that only its site had answered. That leaves no gap, since no run is claimed while a step of it is out.
The two changed tests follow the new behaviour. "large step" now checks the refusal on a commit, and `refused-call.test.ts` has the call.
