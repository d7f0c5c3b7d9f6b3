# Z3: a backlog that nobody pops slows another key's jobs

Found by a tester of the fix for [K13](K13-idle-permits.md), on real processes.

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

## A route for each job

Each route has its own half minute, so a backlog with a route for each job never used that up: 50 of the other key's 300 jobs were done after 90 s.

Now a fairness key has such a row too, in each partition, and jobs without a key share one. It has the times of the first and of the latest recall. Only the time between them counts,
so that one forgotten job does not cost the key's other routes their turns. If a job that somebody does pop is recalled for this, its next pop gives the key all of its patience back.

In the views alone, under a concurrency of 3, 900 jobs were popped beside 900 that nobody pops, each on its own route:

| keys that share the 900 that nobody pops | before | after |
|---|---|---|
| 1 | 344 done in 600 s | all in 101 s |
| 5 | 70 done in 600 s | all in 121 s |
| 15 | 23 done in 600 s | all in 203 s |
| 20, 50 or 150, where the gate's own patience ends | all in 65 s | all in 65 s |

`TestABacklogOnManyRoutesThatNobodyPopsDoesNotSlowAnotherKeyForLong` fails without this. `TestOneJobThatNobodyPopsCostsItsKeysOtherRoutesNoTurn` and `TestAKeysPatienceLeavesNoRowInEitherHalfOfASplit` guard it.
A job that becomes ready with permits reads one more row, and a recall writes one more, which was not timed. Format: the table `unpopped-keys`.

## A new route and a new key for each job

Such a flow never used up any patience, and took a turn of 5 s for each job. With one a second, 84 of the other key's 900 jobs were done in 600 s.
We thought that nothing tells whether a job has a consumer. But a pop does.

| option | result |
|---|---|
| Every first turn is 50 ms, and only a pop earns a whole one. | It passes the test. In a prototype, `burst` with 40 workers under a limit of 400 did 579 and 939 jobs a second before, and 866 and 758 after, on crowded cores. But a recall lets the next job overtake, so any consumer that is busy for 50 ms would get a limited queue's jobs out of order. |
| The same, once the gate has heard of a consumer that pops by route, or in a transaction or a step. | Chosen. Only such a consumer is held up by idle permits, and all other queues behave as before. Its first job waits out the gate's own patience, about half a minute at most. |

A pop by route now has only as many recalled jobs ask again as it wants. Otherwise one pop of a consumer that then leaves would earn 128 jobs a whole turn each.

The patience for each route and key is gone. A chore deletes the rows of `unpopped-routes` and `unpopped-keys` after the raise to format 6, and their schemas stay so that older data is printed rightly.

`TestAFlowOfNewKeysAndRoutesThatNobodyPopsDoesNotSlowAnotherKeyForLong` passes unchanged. `TestJobsKeepTheirOrderForABusyConsumerOfAllRoutes` guards the other side.
