# G15: one node with a wrong clock closed every client for good

## How it showed

All nodes went down, and one whose clock was past the token's end came back first. Every client that reached it was closed, and its workers stopped.

## Cause

A client gave up if any node of a round had called its token bad and none had accepted it, even if the others could not be reached.

## Fix

A client that has a layout gives up only when two of its nodes say so in one round, or the only one. They are counted by their addresses in the layout, so a second name of one node does not count. This holds in both SDKs.

## Test

`TestOneNodeThatCallsTheTokenExpiredDoesNotCloseAClient`, in the conformance suite.

## Cost

A client whose token has really ended, and which can reach only one node of several, keeps dialing. Its requests fail at their deadlines.

## Relatives

A client that reaches no node by the layout's addresses, as behind a load balancer, cannot count nodes. It gives up after two rounds of refusals, so one wrong clock can still close it. So can two wrong clocks in a cluster of five. The first connection still fails at once if a node refuses and none accepts.
