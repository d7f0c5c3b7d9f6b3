# Q7: after pops by route, one tenant's job waited behind another's whole backlog

Found by the review of the whole system at `83aab9c`.

## How it showed

200 of a's jobs were popped by route. Then b pushed 200, and pops from anywhere gave all of those before a's one.

## Cause

A job that leaves a line out of turn did not move the line's place of service. A newcomer then got all the turns that had been emptied.

## Fix

A level notes that it has had a removal. When a fairness key joins it after one, the place of service first moves up to the level's first item.

## Test

`TestANewcomerDoesNotGetTheTurnsOfItemsThatWereRemoved`.

## Cost

Such a newcomer costs one short scan, which was not measured. A line's head has one more bit for each priority.

## Relatives

- Runs that leave a line at a pause or a terminate, and the sweep after a split, use the same `Remove`.

## Review

A second reader left one job at the front of the line, and that broke the fix: see [A6](A6-emptied-turns-behind-a-job-that-stays.md). With the fix taken out, its test fails.
