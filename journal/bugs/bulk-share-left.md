# A partition's share of a bulk action stayed for ever

Found by the views' fuzzer, before any release had bulk actions.

## How it showed

After recoveries, a row of `bulks` outlasted every retention. It treated no run, and no list showed it.

## Cause

A share begins its retention when a last round of orders says that the action is over everywhere. Only the first partition repeated orders, and only until
it had begun that round. A recovery that lost the round, or the first partition's own row, left the others waiting.

## Fix

Every share that is over sends its order to the first partition once a minute. If that no longer has the action under way, it sends the last round again.
Letting shares expire by themselves was rejected, since a slow action would lose the counts of its quick partitions.

`TestABulkActionWhoseLastRoundIsLostLeavesNoRows` holds it.
