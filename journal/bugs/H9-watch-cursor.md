# `keelson kv watch` printed a cursor beyond a change that it had failed to print

Found by the review of the whole system at `83aab9c`.

## How it showed

With its output on a full disk, the watch said to go on from a cursor that skipped the change.

## Cause

The driver's cursor covers a change as soon as it is yielded.

## Fix

The verb keeps the cursor as of the last change that it has printed.

## Test

`TestAWatchsCursorCoversOnlyWhatWasPrinted`.

## Cost

The cursor is worked out for each change, which was not timed.

## Relatives

G8 is the same mistake in the Go SDK. `stream consume` kept its place already.

## Review

A second reader read the verb and ran its test.

Later, a failure after a quiet time gave a cursor that was too old: see [A5](A5-watch-cursor-after-a-quiet-time.md), which has replaced this fix. The test fails without that.
