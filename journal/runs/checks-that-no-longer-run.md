# The fifteen older checks that no longer run or hold

[They stopped at format 13](checks-of-format-13.md). Each bug that can still occur has a test in the repository. These were matched by reading: no old bug was planted again.
One replica on several nodes can no longer be founded, but a cluster of format 12 has that shape until it is raised.

| check | the bug | can it occur | test |
|---|---|---|---|
| LD12 | A termination missed grandchildren. | yes | `TestATerminationPassesThroughAChildWhoseEndWaitsForAStep` |
| LD14 | A pause over keys hid a step that had applied. | yes | `TestAPauseOverKeysHidesNoStepThatHasApplied` |
| PT24 | A commit's read cost a Python worker its leases. | yes | `TestABranchThatIsBusyDoesNotHoldUpItsLink` |
| PT29 | A sound node dropped its Python worker. | yes | `TestANodeAsksEveryPartitionBeforeItTakesItselfForCutOff` |
| RD4 | A deploy blocked a failed parent. | yes | `TestARunKeepsThePathOnWhichItFailedUntilItHasCompensated`, `TestAStepPastAFailureDoesNotShutOutTheOlderCode` |
| LG2 | A lone replica served an old folder. | yes | `TestALoneVoterWaitsIfAnotherFolderHasRunOnItsMachine` |
| LG3, OP7 | A full disk could not be drained. | yes | `TestALoneReplicaLeavesADiskThatSomethingElseHasFilled`, `TestNearlyFullDisksTakeNoDataButDeleteAndDrain` |
| OP4 | Lone replicas missed the leap of a vouch. | in that shape | `TestALoneVoterThatHasGoneOnStillLeapsAtAVouch` |
| OP9 | No detour was tried between nodes that share no group. | in that shape | `TestNodesThatShareNoGroupStillHaveHelpers`, which cuts no real link |
| KN13 | A child from before the raise paid after its parent's refund. | yes | `TestTheRaisePutsOlderChildrenInTheirParentsScopes`, `TestTheRaiseReachesTheChildOfAMiddleGeneration` |
| KN21 | At format 5, one bound dropped the others. | before the raise | `TestFormat5RefusesToSetOneBoundSinceThatWouldDropTheOthers`. That an old schedule keeps its days until then is as released. |
| US2 | `sys.exit` in a step stopped every worker. | yes | The case `SystemExit` of `test_a_bug_leaves_nothing_in_the_history` |
| BU11 | The SDK of format 5 threw at a race's history. | no | `TestAnSDKThatStatesNoRevisionIsRefusedInEveryFormat` |
| TS8 | A step in `finally` applies after a typo. | it does, and is an assumption | "no step of a finally block applies after a bug", which is marked as to do |
