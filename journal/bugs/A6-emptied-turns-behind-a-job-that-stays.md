# A6: one tenant's job still waits behind another's backlog if an older job stays at the front

Found by a second reader who tried to break an earlier fix.

## How it showed

As in [Q7](Q7-fair-turns-after-removals.md), 200 of a's jobs were popped by route, and b then pushed 200. But one older job, on another route, had stayed at the front. Pops from anywhere then took b's jobs before a's last one.

## Cause

An item's turn is fixed when it is added. The fix of Q7 moves the place of service only up to the first item, so the turns that were emptied behind that go to a newcomer.

## The first fix

An item that was added passed over the turns that were empty. But those turns are not empty if another key had a backlog in them before the removals.
The next job of the key that was popped by route then still waited for that backlog. This fix has been replaced.

## Fix

Each key's first item is kept no further back than the turn after the one being served. Once a key has had a removal, its next item moves up whenever one leaves, if other keys wait too.
Every item of a key but the one that began its share has a second row, in the order of arrival. That row finds the key's first item, and it finds an item that has moved, so owners keep their tickets.

Turns that belong to keys, with a line of items for each, were considered. Every reader of a line would have changed, where now the items stay in one ordered index.

## Test

`TestAKeyWhoseItemsWereRemovedDoesNotWaitBehindABacklog`, `TestItemsThatHaveMovedUpTakeTurnsAndAreFoundByTheirTickets` and `TestLineAgainstModelAcrossSplits`.
`TestLineAgainstModel` allowed another key one more turn for each removal, and now allows none. Both models passed 20,000 runs.

The first fix's `TestANewcomerDoesNotGetEmptiedTurnsBehindAnItemThatStays` is unchanged. `TestAKeyThatWaitsDoesNotGetEmptiedTurnsEither` now expects two items of one turn the other way round,
in the order that they would have had if the removed items had never been there.
`TestASweepLeavesEachRowOfASlotInOneHalf` now lets the first job of each key have an earlier turn after the sweep, and still demands every other byte.

## Cost

An item that joins others of its key, or others without a key, costs one more row. These are the medians of three runs in turns, on a machine that was shared:

| benchmark | before | after |
|---|---|---|
| `BenchmarkLine`, no backlog | 3.1 µs | 2.8 µs |
| `BenchmarkLine`, a backlog on disk | 7.6 µs | 9.2 µs |
| `BenchmarkLine`, a backlog of 1,000 keys on disk | 9.4 µs | 11.7 µs |
| `BenchmarkApply`, push, pop and ack | 17.6 µs | 19.9 µs |

While other keys wait, each item of a key that has had a removal also costs two short scans and a move, which was not timed. A whole cluster was not timed either.
Format: the new rows lie in the tables of shares, and shares, heads and tickets have grown.

## Relatives

Runs that leave a line at a pause or a terminate, and the sweep after a split, use the same `Remove`. A key whose first item has gone in a split moves up only once that item is swept out.
