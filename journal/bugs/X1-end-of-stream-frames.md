# A stranger ran a node out of memory with end-of-stream frames

Found by the review of the whole system at `83aab9c`.

## How it showed

About 1,060 connections that each sent 60 KB to the health check's `Watch` took a secured node past 5 GiB.

## Cause

The RPC library decodes an envelope with flags by itself, in a request too, into fifty times its size. No codec saw it, so nothing counted its fields.

## Fix

Every body passes `rpc.checkedBody`, which refuses an envelope with any flag, and a second message for a method that takes one. So the library decodes only what a codec and `bulkRoom` have counted. A stranger's body may have only 1 KiB: see [X8](X8-T6-X12-stalled-requests.md).

## Test

`TestAStrangersEndOfStreamFrameTakesNoMoreMemoryThanIsCounted` and `TestTheLibraryGetsOnlyOnePlainMessage`.

## Cost

One more wrapper for each HTTP request, which was not timed.

## Relatives

The check is in front of all routes, so it also covers a token on `Keys/Watch`, `Streams/Follow` and reflection, gRPC-Web's trailers, and the second message that `countFields` did not see.

## Review

A second reader sent an envelope with flags to the health check as gRPC-Web, and with content types in mixed case and with a parameter, and tried a check by GET. All were refused. The fix held.
