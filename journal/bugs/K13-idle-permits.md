# K13: a few jobs that nobody popped used up a limit

Found by the review of the whole system at `83aab9c`.

## How it showed

A queue had a concurrency of 3, and three jobs on a route whose consumer was away. A consumer of another route waited for ever, though no job was leased.

## Cause

A job gets its permits before it is ready, and nothing took them back. Under a rate, unused permits kept the burst in the same way.

## Fix

A job that has been ready for 5 s tells its gates, once, that its permits are idle. A gate that is full while others wait recalls such permits. The job counts as ready without them,
and asks again only at a pop. The first time it is then served ahead of its own key's backlog ([U1 and U3](U1-U3-recalled-jobs-stand-in-the-way.md) were two mistakes in this). It keeps its permits twice as long each time, so that a consumer that seldom pops still gets it.
So each job costs a bounded number of messages while nobody pops, which was the objection to a permit that lapses.

## Test

`TestJobsThatNobodyPopsDoNotUseUpALimit`, `TestIdlePermitsGoToJobsThatSomebodyPops` and `TestJobsWhosePermitsWereRecalledGoAheadOfTheBacklog`.

## Cost

A ready job under a limit has a row on the agenda. Its speed was not measured. Format: two messages, two tables, and fields in jobs, gates and permits.
After a pause of all consumers, as many jobs as the limit allows may overtake older ones, unless they share an order key. A pop that does not wait may find nothing where jobs count as ready.

## Relatives

- A turn for each of 600 such jobs would hold others up for 1,000 s under a limit of 3. So once a gate has been recalling for six turns, and no job was done meanwhile, its permits are idle at once,
  until its line is empty. `TestALongBacklogThatNobodyPopsHoldsOthersUpForUnderAMinute`. Consumers that come back then find a backlog without permits, as after a new limit.
- The ready work of a partition that is down cannot give its permits back, and the gate cannot know that it has not been handed out. Counting it is what keeps the limit.
- Parents that wait for children under one limit do use their permits, and are not changed.
