# Lead 13: two schedules could share their run ids, and an interval could be negative

Found by the review of the whole system at `83aab9c`, as a lead.

## How it showed

By reading, and then in the test below. The schedules `x` and `{x}` both start the runs `{x}@TIME`, and `@every -1h` fired each second.

## Cause

A plain name is put in braces to carry its route. The cron parser raises any interval to one second.

## Fix

A new schedule is refused while its twin exists, and so is an interval that is not positive.

## Test

`TestSchedulesThatWouldShareRunIDsOrHaveNoIntervalAreRefused`.

## Cost

Setting a new schedule reads one more row.

## Relatives

- The SDKs still cut a sleep of over 100 years to 100. Code uses the longest duration to mean for ever, and a refusal would fail its runs.
