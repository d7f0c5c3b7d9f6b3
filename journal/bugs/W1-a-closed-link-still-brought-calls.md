# W1: a revoked token got through a link that was being closed

Found by a test on crowded cores.

## How it showed

On crowded cores, `TestANodeThatMissesARevocationIsNoWayIntoTheOthers` failed in one run of 120. After the revocation had returned, the revoked token made another admin's token through the node that had not heard.

## Cause

The other nodes close their links to keep such a node out. They did so in the background, and answered first, so a call could still come through. A link that had just passed its check, and was not yet listed, was not closed at all.
We infer that the failed run met the first of these.

## Fix

A replica counts how often its links have been closed. A link has the count from before its check, and no call is taken from it once the count has moved. That also holds for the links of a node that was removed or given up.

## Test

`TestNoCallComesThroughALinkFromBeforeCloseLinks` forces both orders. The first test is unchanged.

## Cost

One atomic read for each batch of calls.

## Review

A second reader ran the package's tests, and the tests of a missed revocation four times on crowded cores. All passed. No new order of events was tried.
