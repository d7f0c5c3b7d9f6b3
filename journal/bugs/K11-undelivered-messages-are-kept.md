# K11: undelivered messages were deleted to make room

Found by the review of the whole system at `83aab9c`.

## How it showed

An accepted signal that its run had not read was in no list once 256 MiB of other undelivered messages had followed it.

## Cause

A chore deleted the oldest dead letters of `keelson.undelivered` beyond a bound.

## Fix

The chore is gone. The letters have the disk for a bound, as all other jobs and dead letters do, and their bytes were already stored as signals or jobs. `KeelsonDeadLetters` fires from the first one.

## Test

`TestUndeliveredMessagesAreKeptHoweverManyThereAre`. It replaces the test that demanded the deletion.

## Cost

Letters that nobody discards take disk without a limit. Protocol: a queue's count `dropped` is gone, and with it the SDKs' field, the metric `keelson_undelivered_dropped_total` and its alert.

## Relatives

Jobs, starts and writes from an outbox are in the same queue, and are kept too.

## Review

A second reader reran the case that first showed the bug, and found the changed test as strict as the one before.

Later, 110,000 unread signals were all still dead letters after a restart and 400 days. The test fails on the code from before the fix.
