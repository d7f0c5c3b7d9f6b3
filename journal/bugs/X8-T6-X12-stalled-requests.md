# Requests that made no progress kept the memory that others waited for

Found by the review of the whole system at `83aab9c`.

## How it showed

- X8: 160 strangers announced a health check of 256 KiB and never sent it. No value of 1 MB could be read or written.
- T6: twelve gRPC followers that were not read did the same to every other follower.
- X12: sixteen idle followers whose requests repeated a field 65,000 times made all long appends fail.

## Cause

Progress was kept for a connection, so the end of any other request on it counted. A stranger could reserve from the pool like anybody else. And a request kept what its body had needed until its handler returned, which for a stream is never.

## Fix

- **Progress is kept for each request.** While the pool is short, HTTP/2 requests that have had no progress for 2 s may keep an eighth of it. The largest beyond that are ended as `overloaded`, whatever they wait for. A connection is closed only if its request does not end.
- **A request is a stranger's until its credentials are checked.** That one gets none of the pool, may have a body of 1 KiB, and is no progress of its connection.
- **A body's memory goes back when the answer begins**, both in the lobby and in `bulkRoom`. A method without lists, which all that wait or stream are, refuses over 1,024 fields.
- **Every wait is bounded.** That for the room for a reply over HTTP now ends after 10 s, and that for a frame of the batched protocol after 30 s. Connections that trickled a frame had stayed open for as long as they waited for its buffer.

## Test

`TestStrangersWhoSendAlmostNothingCannotKeepLargeValuesFromClients`, `TestStalledRequestsAreEndedThoughTheirConnectionMakesProgress`, `TestSubscriptionsThatAreNotReadKeepNoOtherReaderOut` and `TestAReadersIdleStreamsDoNotKeepAnotherNamespacesLongAppendsOut`.

## Cost

While memory is short, an idle watch or long poll on a crowded HTTP/2 connection can be ended, and must be made again. Speed was not measured.

Seven kinds of `flood` were run for 10 s each, with the node and the flood on the same three cores of a busy machine. A put and a get of 1 MB got through under all, within 0.8 s together.
The node grew by 487 to 787 MiB, except under `trickle-grpc`. That gave 820 to 1,036 MiB in four runs, and 1,005 to 1,036 MiB in three runs of `83aab9c`.

## Relatives

- A token could do what the stranger did, and `Keys/Watch` what `Streams/Follow` did. The rule for each request covers both.
- A token could replace its stalled requests every second. On the batched protocol, where progress is kept for the connection, it could keep its memory by taking other answers.
  Neither keeps [another tenant](X8-shares-for-tenants.md) out any more.

## Review

A second reader held a node's disk while 40 puts on one connection filled the pool. The 13 that were ended had all applied in the end, and all were told `overloaded` with an unknown outcome.
A hundred idle followers whose requests were padded to 2 MiB kept 9 MiB, and 10 MiB in JSON.

That reader also showed that a token which replaced its stalled requests every second kept a heavier request out. That was [fixed afterwards](X8-shares-for-tenants.md).
