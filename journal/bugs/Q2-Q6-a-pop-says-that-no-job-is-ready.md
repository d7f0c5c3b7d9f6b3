# Q2 and Q6: a pop said that no job was ready while some were

Found by the review of the whole system at `83aab9c`.

## How it showed

- Q2: a transaction popped 100 jobs of 25 KiB. From the 82nd on, each pop gave `ErrNoJob`, and the transaction committed.
- Q6: after a limit was set on a queue with 200 ready jobs, a pop that did not wait gave `ErrNoJob`, though a job without a key stood behind them.

## Cause

`takeReady` stops when the command's page is full, or when it has held back 128 jobs. The pop's empty result did not tell either case from an empty queue.

## Fix

A pop gives an empty result only if nothing has stood in its way. If its first job does not fit, the command is refused as `too_large`. If it has only held jobs back, it goes on:
a lone pop in later entries, as after a split, and one in a transaction or step up to `MaxWorkBytes`, where it is refused. A job that is held back no longer uses up room in the page.

## Test

`TestAPopThatFindsNoRoomForAReadyJobRefusesItsCommand` and `TestAPopGetsPastAnyNumberOfJobsThatANewLimitHoldsBack`.
`TestAnswersStayWithinAPage` had a second pop that found the page full. Its two pops now fill the page together, with the same demand.

## Cost

A transaction or step that used to commit with a wrong answer is now refused. What an entry does has changed. No speed was measured.

## Relatives

- Steps, the TypeScript SDK and HTTP all use this view.
- A scan that gives up after a split is no third way. A lone pop is then logged again, and one in a transaction or step has a route, whose line has no jobs of the other half.

## Review

A second reader ran too many pops in a TypeScript transaction and in a step, and a pop over HTTP behind 3,000 jobs that a new limit held back. All held. A push before the pops, just after a split, broke the fix: see [A4](A4-pop-after-a-scan-that-gave-up.md). With the fix taken out, both tests fail.
