# G9: `Run.Now` depended on the worker's time zone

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
- A `time.Time` in a result keeps its offset, and so its hour and date. But Go gives it the local zone if that has the same offset, so `AddDate` across a change of the clocks can still differ between workers.
- A JavaScript `Date` has no zone. Its `getHours` uses the process's, so workflows need `getUTCHours`.
