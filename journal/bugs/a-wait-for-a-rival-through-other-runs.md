# Under a full limit, A waited for ever for a B that waited for another A

A parent stood aside only for its own child. Now a run that waits for a child under a limit on concurrency tells its followers which room that needs, and those that wait for it pass that on.
One that holds such a room treats its child as a rival from then on. The state is in the Child rows, and nothing is sent where no limit applies.

| option | verdict |
|---|---|
| Stand aside for every child. | A limit of one would no longer keep two runs apart. |
| Hand the ancestors' limits down with each start. | It grows every run's row, and misses a start that uses an existing run. |
| Tell at the inner run's start, and not at the wait. | A B that only starts the next A would let that run beside the first. |

Compensations wait for the whole tree, so for them the start is told too, from scope to scope.

`TestAParentMakesRoomForARunThatItWaitsForThroughOthers` and `TestAParentsCompensationsMakeRoomForARunFurtherBelow` hung before.

A second reading found two faults in this fix.

- A run that stood aside when it was told had no permits, and so took nobody for a rival. It is told only once, so it later kept its room and hung. The permits that it will ask for now count too. `TestAParentThatStandsAsideStillLearnsOfARunFurtherBelow` hung before.
- The news of a start went to each run's first follower. A run that takes an ended parent's id and adopts its child becomes that, so the news could go round for ever, with an entry for each hop. It now goes along the scopes, which also lead to a fork that has taken over. `TestNewsOfALimitedRunDoesNotGoRoundForEver` failed before.

Left: the news of a start is not sent again after a recovery has lost it. There are also two full limits whose runs wait for children under each other, and a limit that is first set after the inner start. A wait for a signal names no sender, so nothing can know that it needs a rival.
