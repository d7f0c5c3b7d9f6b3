# After a lopsided split, one entry can step over all of the other half's runs

This is open. It costs time, and no answer is wrong.

Shed rows are hidden at once, and each replica purges them at its own pace. So an entry can neither count them nor stop at one, or replicas would differ.
A bulk action's search, or a recheck's pass over the troubled runs, therefore goes from one row of its own to the next, however many hidden ones lie between.

| option | verdict |
|---|---|
| Count the hidden rows. | Replicas would stop at different keys. |
| Wait until the sweep has ended. | The purge is not tied to the sweep, and only begins for the runs when the recount ends. |
| Have entries say that the leader is still purging, and wait for that. | A bulk terminate or a recheck would wait for a whole purge, and a follower may purge later still. |
| Search a bounded stretch of creation times in each turn. | It helps neither a search by prefix nor a recheck, and slows every action over a long history. |
| The leader scouts each stretch off its loop, and the entry names where that ends, as for the sweep. | This is the remedy. It needs a field in entries, and a scout for a search that leaps between several lists. It was not built. |

`TestABulkActionDoesNotHoldUpAHalfOfALopsidedSplit` is expected to fail.
