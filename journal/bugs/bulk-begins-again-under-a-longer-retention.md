# A finished bulk action began again once the retention was raised

[The earlier fix](bulk-begins-again.md) stops a repeated order that finds no share, if it is older than the retention. It went by the present setting.
So if the shares had expired and the retention was then raised, a recovered first partition had the action done anew. It was never released.

| option | verdict |
|---|---|
| Stop such an order if the retention has been raised since the action began. | It needs no new field, but compares log time with the aging clock, by which shares expire. |
| The order carries its retention. | The setting can be lowered while the action runs. |
| Each partition remembers the creation time of the newest action whose share it has removed. | Chosen. It is one number in the head, which both halves of a split keep, and no setting enters into it. |

The rule by age stays, for a partition that a recovery has left with no trace of the action.
`TestABulkActionThatHasExpiredDoesNotBeginAgainUnderALongerRetention` saw a run signaled twice. Its first version passed without the fix, since the order went out before the raise.
