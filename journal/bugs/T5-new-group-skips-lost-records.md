# A group at position 0 skipped lost records without an error

Found by the review of the whole system at `83aab9c`.

## How it showed

A group joined a stream and handled nothing. Retention removed 100 records, and the next member went on after them in silence.

## Cause

Position 0 meant both "new, so begin at the first record kept" and "has read up to 0".

## Fix

A position has the mark `begun`. The first member reads the stream's first offset, saves it with the mark at once, and handles no record until that is answered. So even a handler that kills its process cannot make the stream begin anew.

## Test

`TestAGroupIsToldOfRetentionEvenBeforeItsFirstRecord` and `group.test.ts`.

## Cost

One read and one sync before the first record of a new stream. `Position` and the group's row have a new field.

## Relatives

TypeScript is fixed in the same way, and `keelson stream consume` uses the Go SDK. A member over HTTP gets the mark, and reads for itself.

## Review

A second reader read both SDKs and the view, and ran the tests and the trial of [Q9](Q9-stopping-member-shares-its-stream.md), which begins with a new group. The fix held.

Retention during a join was tried later, and broke the fix: see [A2](A2-new-group-in-a-trimmed-stream.md). With the fix taken out, its test fails.
