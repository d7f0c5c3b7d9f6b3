# G14b: the calls of a wide parallel step blocked their run

## How it showed

150 calls of 100 kB ran in one parallel step. All had been made when the history filled, the last ones could not be recorded, and the run was blocked until a deploy or a cancel.
Found by a second reader of the fix for G14.

## Cause

A call's size is known only after it has been made. The reserve had 2 MiB for those under way, which can be 256 of 1 MiB. It cannot simply grow, since a history must fit in one message.

## Fix

Home keeps the result of a branch's call in a row of its own if the history has no room for it, and records the event without it. The history then counts as full, so that workers refuse further calls before they make them.
Before a replay, a worker fetches those results one by one. To begin only as many calls as are sure to fit would have limited a parallel step to about ten at a time.

## Test

`TestTheCallsOfAWideParallelThatFillTheHistoryDoNotBlockTheRun`, `TestResultsThatAreKeptApartComeBackAtAReplay`, their twin in `refused-call.test.ts`, and `TestResultsThatAreKeptApartGoWithTheirHistory`.

## Cost

A run can keep 256 MiB more, and its replay needs a request for each such result. A history that is fetched lacks them, and says so. It cannot be replayed offline, nor forked after them, and both are refused with that reason.
Format and protocol: one more field in an event and in a run's row. Speed was not measured.

## Relatives

Large failures, and a change of worker amid the step, are in [Y3](Y3-a-second-round-of-calls-on-a-full-history.md).
