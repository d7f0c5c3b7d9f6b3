# A small request got a bare 500 while memory was short

Found by the review of the whole system at `83aab9c`.

## How it showed

A put of 4 bytes that found no memory for its body got a 500 with no code and no outcome.

## Cause

The RPC library reported the failed read by itself, before any interceptor.

## Fix

`rpc.checkedBody` gives the lobby's refusal the form that the library passes on as it is.

## Test

`TestARequestThatFindsNoMemoryIsToldSoWhateverItsSize`.

## Cost

None is known.

## Relatives

The wrapper is in front of all services, so it covers `Cluster`, `Tokens` and `Backups` too. The health check needs no memory from the pool any more.

## Review

A second reader found that the test could no longer fail. It kept its connection alive with a stranger's requests, which are no progress since X8, so the connection was closed, and the test allows that.
It now makes progress with a token, and both puts got a 429 with `overloaded` and `not-applied`.
