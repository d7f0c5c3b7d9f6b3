# G9: `Run.Now` depended on the worker's time zone

Found by the review of the whole system at `83aab9c`.

## How it showed

Code that asked for the hour of `Run.Now` took another path on a worker in another zone.

## Cause

Only the instant is recorded, and it was given in the process's own zone.

## Fix

`Run.Now` is in UTC.

## Test

`TestNowIsTheSameOnAWorkerInAnotherTimeZone`.

## Cost

A live run that has used the local hour or date, on a worker that is not in UTC, sees another at its next replay.

## Relatives

- `Job.PushedAt` is in UTC too.
- A `time.Time` in a result keeps its offset, and so its hour and date. Go gave it the local zone if that had the same offset: see the review.
- A JavaScript `Date` has no zone. Its `getHours` uses the process's, so workflows need `getUTCHours`.

## Review

A second reader replayed one history in Berlin and in Lagos, which share an offset only in winter, and `AddDate` took another path in Berlin.
Now every local time in an input, a result, a signal, a popped job or an error's details gets a fixed offset before the workflow sees it (`zones.go`). `TestARecordedTimeIsTheSameOnAWorkerInAnotherTimeZone` fails without that.
It costs a walk over each such value whose type has a time, which was not timed. Reads through a client or a Tx are unchanged. A type that decodes a time into an unexported field must choose the zone itself.
