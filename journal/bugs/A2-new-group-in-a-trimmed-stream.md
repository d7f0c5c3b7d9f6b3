# A2: a new group failed as truncated in a stream that was being trimmed

Found by a second reader who tried to break an earlier fix.

## How it showed

Four writers kept a stream at its `MaxBytes`. A new consumer group failed with `ErrTruncated` before its first record, though it was to begin at the first record kept.

## Cause

The fix of [T5](T5-new-group-skips-lost-records.md) asked for the first offset, and then read from it. An append in between had moved it on.

## Fix

If the stream has records, the first read names no offset, and the member's position follows the record that it gets. An empty stream is read from its end as before, so a burst that outruns the group is still an error.

## Test

`TestANewGroupBeginsInAStreamThatIsBeingTrimmed`, and its twin in `group.test.ts`. Both failed without the fix.

## Cost

None.

## Relatives

`SkipTruncated` raced in the same way, at every try, and now also names no offset. `keelson stream consume` uses the Go SDK.
