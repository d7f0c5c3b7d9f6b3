# Z3: a backlog that nobody pops slows another key's jobs

Found by a tester of the fix for [K13](bug-K13-idle-permits.md), on real processes. This bug is open.

## How it showed

Under a concurrency of 3, one tenant had 600 jobs on a route whose consumer was away. Another tenant's consumer got three jobs in every 5 s.

## Cause

Each job that nobody pops keeps its place for 5 s. A gate loses its patience with such jobs after half a minute, but any job that is done begins that time anew.

## What was considered

Not to begin anew would also make a gate impatient where consumers are merely slower than the limit, and would send that whole backlog through recalls. A fix needs the patience for each route, which the gate does not know. No code was tried.

## Test

`TestABacklogThatNobodyPopsDoesNotSlowAnotherKeyForLong` is expected to fail.
