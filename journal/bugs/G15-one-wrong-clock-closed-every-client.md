# G15: one node with a wrong clock closed every client for good

Found by the review of the whole system at `83aab9c`.

## How it showed

All nodes went down, and one whose clock was past the token's end came back first. Every client that reached it was closed, and its workers stopped.

## Cause

A client gave up if any node of a round had called its token bad and none had accepted it, even if the others could not be reached.

## Fix

A client that has a layout gives up only when more than half of its nodes say so in one round. They are counted by their addresses in the layout, so a second name of one node does not count. This holds in both SDKs.

## Test

`TestOneNodeThatCallsTheTokenExpiredDoesNotCloseAClient`, in the conformance suite.

## Cost

A client whose token has really ended, and which cannot reach most of the nodes, keeps dialing. Its requests fail at their deadlines.

## Relatives

The first connection still fails at once if a node refuses and none accepts. For load balancers and larger clusters, see the review.

## Review

The first fix took the word of two nodes, or of two rounds behind a load balancer. A second reader closed a client in both SDKs with two wrong clocks of five, and with one behind a load balancer.
It now takes a majority of the nodes. Behind a load balancer a refusal counts only if its `Date` header is at most a minute ahead of the client's own clock.
`TestTwoNodesOfFiveThatCallTheTokenExpiredDoNotCloseAClient` and `TestOneWrongClockDoesNotCloseAClientBehindALoadBalancer` fail without that, and `TestARevokedTokenClosesAClientBehindALoadBalancer` shows that a bad token still ends a client there.
The cost is that such a client keeps dialing with a bad token if its own clock is slow by over a minute. A load balancer that replaces the header hides a wrong clock as before.
