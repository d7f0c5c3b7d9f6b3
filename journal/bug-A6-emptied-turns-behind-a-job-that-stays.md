# A6: one tenant's job still waits behind another's backlog if an older job stays at the front

Found by a second reader who tried to break an earlier fix.

## How it showed

As in [Q7](bug-Q7-fair-turns-after-removals.md), 200 of a's jobs were popped by route, and b then pushed 200. But one older job, on another route, had stayed at the front. Pops from anywhere then took b's jobs before a's last one.

## Cause

An item's turn is fixed when it is added. The fix of Q7 moves the place of service only up to the first item, so the turns that were emptied behind that go to a newcomer.

## Fix

Once a level has had a removal, an item that is added passes over the turns that are empty, to the next that has an item. So no key fills them. A newcomer also passes those that lie directly behind its first turn.

## Test

`TestANewcomerDoesNotGetEmptiedTurnsBehindAnItemThatStays` and `TestAKeyThatWaitsDoesNotGetEmptiedTurnsEither`.

## Cost

In such a level, an item that joins other keys' items costs a scan of one row, which was not timed. A newcomer may wait one round longer. Rows keep their shape, but entries give other turns than before.
While the rows of a split are being swept out, no turns are passed over.

## What is still open

The turns are not empty if another key had a backlog in them before the removals. The next job of the key that was popped by route then waits for that backlog to reach its turn.
No job is lost, and the other key gets no more jobs ahead of it than were popped by route. `TestAKeyWhoseItemsWereRemovedDoesNotWaitBehindABacklog` shows it, and is expected to fail.

That job would have to move forward, and an item's turn is part of the ticket that its owner keeps. A full fix needs turns that belong to keys, with an index of each key's items.
That changes every line of jobs and runs, and adds writes to each pop. It was not tried in code.

## Relatives

Runs that leave a line at a pause or a terminate empty turns in the same way, and have the same fix.
