# W3 and lead 28: a slow clock left a client without the outcome of a write

Found by the check of the promises from outside.

## How it showed

A client's clock was an hour slow, and the answer to its first write was lost. It got `too_old`, with an unknown outcome. So did HTTP callers of a node with such a clock.
A clock that was nearly ten minutes slow was never corrected, and left only seconds for retries.
W3 was found by the check of the promises on real processes, and lead 28 by an earlier review.

## Cause

A client learned the cluster's time only from the refusal of a command, and by then a copy of that might have gone unanswered.

## Fix

The greeting has the node's time, or the latest log time of its replicas if that is later. If the client's clock is over 10 s from it, or has been stepped by that much since it was checked, either clock may be wrong.
Both SDKs then send commands with a time at which no copy can be applied. The refusal gives the partition's time, and it is safe to begin again whatever was lost. A node's own client, which serves
HTTP and gRPC, has no second clock to compare, and so always begins in that way. That a command applies only once still depends on no client's clock.

A second reader found two holes in the first version. A partition whose time was in the first ten minutes of 1970 would have applied such a command, so that time is now refused whatever the partition's is.
And a client followed a partition's time back, though that may trail and then jump, which would have left it with a slow clock.
`TestWallClocksThatAreSteppedForwardEndNoLeaseEarly` failed once in that way. A client now keeps a clock that is ahead by up to an hour.

## Test

`TestAClientWithASlowClockLearnsTheOutcomeOfItsFirstWrite`, `TestAClientWithASlowClockHasTheWholeRetryWindow`, `TestANodesOwnClientChecksItsClockBeforeItsFirstWrite`,
`TestAClientDoesNotFollowATimeThatTrails`, `TestACommandThatAsksForTheTimeNeverRuns` and `slow-clock.test.ts`.
A run of `make verify-clock` for 45 s, with three nodes, 17 kills and restarts, and one clock an hour slow, kept 1k and 1h, which the bug had broken.

## Cost

Protocol: one field in the greeting, and a `first_sent_ms` of 1 is always refused. One more commit for a node's first write over HTTP or gRPC, and for that of a client whose clock is in doubt.

## Relatives

A client is not warned if its node's clock is slow by the same amount, and that node has no replica which has yet seen a later time. It then learns from the refusal, as before.
