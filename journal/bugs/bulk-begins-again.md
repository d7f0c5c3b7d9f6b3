# A finished bulk action began again after its retention

Found by a second reading, before any release had bulk actions.

## How it showed

The first partition was recovered, and lost the entries in which an action had ended. One retention later, the other partitions carried the action out anew.
They signaled runs twice, and treated runs that had been started long after the call.

## Cause

The first partition repeated its order every minute. The others knew that all was over, and ignored it, so it never learned that.
Once their shares had expired, they took the order for one whose first round had been lost. The fuzzer only asked that no share be left.

## Fix

A share that knows the end answers such an order with that news. And an order of a later round that finds no share, and is older than the retention,
makes one that is stopped. That covers a first partition which was down for longer than the others kept theirs, unless the retention was raised after they had expired.
The price is that an action shows as stopped if a recovery loses its first round and the retention is shorter than the minute until the repeat.

`TestABulkActionWhoseEndTheFirstPartitionHasLostDoesNotBeginAgain` holds it.
