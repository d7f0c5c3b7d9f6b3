# Q4: a watch that had missed nothing failed as truncated

Found by the review of the whole system at `83aab9c`.

## How it showed

With a window of 5 s, a watch of quiet keys failed at a split, and so did a cursor that had just been taken.

## Cause

A waiting watch moved its position only in the leader's copy of the query. The client heard of that after 30 s, by when its own position had left the window.

## Fix

A waiting watch whose position has moved is answered within an eighth of the window, and changes are kept that much longer than the window, up to 30 s.

## Test

`TestAWaitingWatchSoonTellsOfAPositionThatOtherKeysHaveMoved`. `TestRetentionCountsOnlyTimeThatHasPassed` now waits that eighth longer for a change to go.

## Cost

Changes take up to an eighth more room. With a window below four minutes, watches of quiet keys in a busy namespace ask more often.

## Relatives

- The fix is in the node, so it covers both SDKs, HTTP, and the watch of one absent key.

## Review

A second reader found that the changed test also gave records and idempotency keys an eighth longer to go. They have their old limit again.

Later, TypeScript watches of a quiet prefix and of an absent key outlived a window of 3 s and a split, and a cursor that was taken after that worked. With the fix taken out, its test fails.
