# A6: one tenant's job still waits behind another's backlog if an older job stays at the front

Found by a second reader who tried to break an earlier fix.

## How it showed

As in [Q7](bug-Q7-fair-turns-after-removals.md), 200 of a's jobs were popped by route, and b then pushed 200. But one older job, on another route, had stayed at the front. Pops from anywhere then took b's jobs before a's last one.

## Cause

An item's turn is fixed when it is added. The fix of Q7 moves the place of service only up to the first item, so the turns that were emptied behind that go to a newcomer.

## Fix

There is none yet, and none was tried in code. No job is lost, and the unfairness ends when the emptied turns have been served.

Giving a's next jobs its last turn again would keep it from running ahead, but a newcomer would then wait for all of those, and a job that is already far ahead would stay there.
A full fix needs turns that belong to keys, with an index of each key's items. That changes every line of jobs and runs, and adds writes to each pop.

## Test

`TestANewcomerDoesNotGetEmptiedTurnsBehindAnItemThatStays`, which is expected to fail.

## Cost

None.

## Relatives

Runs that leave a line at a pause or a terminate empty turns in the same way.
