# Z3: a backlog that nobody pops slows another key's jobs

Found by a tester of the fix for [K13](bug-K13-idle-permits.md), on real processes.

## How it showed

Under a concurrency of 3, one tenant had 600 jobs on a route whose consumer was away. Another tenant's consumer got three jobs in every 5 s.

## Cause

Each job that nobody pops keeps its place for 5 s. A gate loses its patience with such jobs after half a minute, but any job that is done begins that time anew.

## Fix

The patience is kept for each route too, beside its jobs, since the gate knows no routes. A route gets a row with the time at which one of its jobs was recalled.
The row goes as soon as any of its recalled jobs leaves that state, as at a pop. Once it is six turns old, the permits of that route's jobs are idle at once. The gate is unchanged.

## Test

`TestABacklogThatNobodyPopsDoesNotSlowAnotherKeyForLong`. `TestARouteThatIsPoppedAgainKeepsItsPermitsForAWholeTurn` guards the other side.

## Cost

A job that becomes ready with permits reads one more row, which was not timed. Format: the table `unpopped-routes`, and the work that such entries count. Older data is read rightly, since a route without a row has all of its patience.

## Relatives

Each route has its own half minute. So jobs that nobody pops, and that each have a route of their own, still take a turn of 5 s each beside live work. Only waiting can tell that such a route has no consumer.
That is still open: 50 of the other key's 300 jobs were done after 90 s. `TestABacklogOnManyRoutesThatNobodyPopsDoesNotSlowAnotherKeyForLong` shows it, and is expected to fail. Patience for each fairness key might mend it, and was not tried.
