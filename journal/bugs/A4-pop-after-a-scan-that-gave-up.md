# A4: just after a split, a pop in a transaction still said that no job was ready

Found by a second reader who tried to break an earlier fix.

## How it showed

A transaction pushed a job with a new fairness key, and then popped more than fits in a page. Its last pop was empty, with jobs ready, and it committed.

## Cause

The push looked for the front of its line, and gave up among the other half's jobs. The pop took that for its own scan's giving up, which gets only a lone command logged again.

## Fix

Only a lone pop stops for that reason. Any other has a route, whose line has no jobs of the other half, and is refused as in [Q2](Q2-Q6-a-pop-says-that-no-job-is-ready.md).

## Test

`TestAPopInATransactionIsNotEmptyBecauseAnEarlierScanGaveUp`, which failed without the fix.

## Cost

None.

## Relatives

A pop behind jobs that a new limit holds back goes through the same line of code.
