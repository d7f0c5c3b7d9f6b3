# A deploy could undo a failure that had canceled children

A parent's first compensating step cancels its children, takes the run from its worker, and is not recorded. If newer code then
replayed the run, `VersionAtLeast` answered true at the end of the history, and the run took the new path. It made new calls with
its children canceled, and could have completed without them.

The second recorder found it in its first round with a new demand: a child that only a failure can have canceled must end after
its parent's last forward step. A worker of version 0 passed over a versioned call and failed. The child ended as canceled 1.6 s
later, and 53 ms after that a worker of version 1 made the call. The demand was written for a cancel that comes too early, as at
a continue-as-new, which was not the cause.

| option | verdict |
|---|---|
| Mark the run as unsettled, as after a call that may be unrecorded. | Chosen. The run keeps its version until a compensation is recorded. While it waits, its fork is paused before its first call, and a terminate lists an unused signal as in doubt. |
| Leave the compensating step open, with its version. | Not built. It would be exact, but workers of the last release would have to replay a wait or a start that is open and has not begun. |

A canceled parent is not marked, since the cancel holds on any path. A rollback was already safe, since the step raises
`NeedsVersion`. Code that changes without a version can still take another path there, and no replay notices.

`TestAFailureThatHasCanceledChildrenKeepsItsVersion` fails without the fix.
