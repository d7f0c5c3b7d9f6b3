# A second reading of format 6's children, keys, full histories, schedules and bounds

Each change was read for a bad order of events, which was then forced in the views. Each fix has a test that failed before it.

## What was wrong

| order of events | what happened | fix |
|---|---|---|
| A loop of commits starts a run for each item that is due. After a loss, the first is no longer due. | All later runs got new keys, which format 5 had kept. | [Starts are counted for each id](../bugs/PY6-restored-parent-gives-its-child-new-keys.md). |
| A run begins before the raise in a lost history, and again after it. | The runs that it started got new keys. | [The rule goes with the origin](../bugs/PY6-restored-parent-gives-its-child-new-keys.md). |
| A canceled child collects its children's errors, and completes. | It left its scope at once, so the refund overtook a grandchild. | It stays if it was canceled. |
| A failed child's retention ends, or a recovered parent starts it again, while its canceled child goes on. | The same. | Its row is kept while it is a member, and a repeated start moves the membership. |
| An operator forks a paused child with its effects. | The parent's wait failed, and it compensated while the fork went on. | [The fork takes the child's place](../bugs/fork-of-a-child-escapes-its-parent.md). |
| An operator cancels a tree, and terminates it when a grandchild hangs. | The terminate stopped at the child that had ended. | That passes it on. |
| A loop of commits and sleeps lives through a loss, or is forked while it is held. | No activation was `settled` again, so it was never advised to continue as new. | Those doubts do not count, since the next generation inherits them. |
| Branches wait for children whose results add up to over 10 MiB. | The waits failed, and a sound run was compensated. | The results are kept apart, as those of calls are. The last release's workers fetch them. |
| Parallel waits fill the reserve while another branch is in a call. | The call could not be recorded, and would be made at every retry. | Waits leave the margin that calls need. |

## What held

Cancels and terminations of 1,000 children amid eight splits. `Detached` on a node of the last release and on a new one at format 5, with both SDKs: the
run blocks, and goes on after the raise. A full parent with a full child. Schedules, idle permits, bounds and `conditions_held` were only read, and nothing was found.
A program that drops a stream's age by setting only its size goes on losing old records. That is the break which the changelog names.

## What is left

- Parallel waits for signals that add up to over 9 MiB now block their run. New code cannot free a run that is blocked inside a parallel step.

## The changed tests

| test | verdict |
|---|---|
| The simulator's `meddle` and `auditEnd` | As strict: a child may be terminated only if its root was, and never if it is detached. Any child used to be allowed to end as canceled, and now its root must have been. |
| The simulator's `checkChildrenEnded` | It is right, but seldom applies. `TestNoCompensationOvertakesAChildThoughALeaderDies` applies it twice in each run, and the mutant `compensation-overtakes-child` fails by it. Only the views' tests demand that a termination does reach a child. |
| The simulator's heavy seeds | The same seeds and checks, each in a process. |
| The simulator's `askForPage` | A reader without a provenance may now be refused more than once, but only with a rising epoch. That is the new rule. |
| `TestAForkCanAwaitItsSourcesChildButAStrangerCannotCancelIt` | As strict. It pauses the source, since a terminate would now end the child. |
| `TestCancelReachesChildrenWhetherOrNotTheyAreWaitedFor` | The new rule. `scope_test.go` has those that must be spared. |
| `TestOnlyParentsThatStillWaitCountTowardTheLimit`, `TestAForkGetsTheEndOfAChildThatIsLongGone` | As strict. The child is detached so that it lives as long as before. |
| `TestSchedules` | As strict. It names each start, and the next time. |
| `TestASignalThatDoesNotFitInTheHistoryIsKeptForTheNextGeneration` | As strict. The later wait is refused and not recorded, and the signal must still be there. |
| `TestWaitsForLargeResultsOfChildrenLeaveRoomForCompensations` | It demanded the failures that the new rule forbids. It now demands every result. |
| `TestAFlowOfNewKeysAndRoutesThatNobodyPopsDoesNotSlowAnotherKeyForLong` | It has only moved. |
| `TestABatchThatContinuesAsNewInTimeMakesEachCallOnce` | Weaker than the test that it replaced, since its history never fills. `TestAFullHistoryBlocksItsRunUntilACancelOrNewCode` now checks that a refused call was not made. |

## A third reading

The count of starts for each id was read again, for colliding hashes, the step past 1,024, visits, skipped requests, forks and a continue-as-new.
No two starts get one origin. A job that is pushed to another route the second time gets other keys, since the site is part of the origin. And every
recorded step reads all of its run's marks, 8 bytes for each start, even if it starts nothing.

| test | verdict |
|---|---|
| The simulator's `auditEnd` | Stricter. A child may end as canceled only if a cancel may have reached it, and a detached one never. It may end as terminated only with its root, which is the new rule. |
| The simulator's `cancelTree` | As strict. It marks the runs that `auditEnd` used to excuse as children. The leaves still sleep for 1,000 hours, so the cancel must reach each. |
| The simulator's `carts.go` | As strict. A copy that is refused as `already_exists` must have no fate, and another with its key must have one, just as for a duplicate. It would also accept the old answer, which `TestRandomRuns` does not. Equal copies are still sent in `runs.go`. |
| `TestRandomRuns` | Stricter. Each signal that is not refused must now have exactly one fate, and a refused one none. It does not check that the key was in use, nor did it for a duplicate. |
| `TestWaitsForLargeResultsOfChildrenLeaveRoomForCompensations` | As strict, under the new rule. Where the waits come first, it demands all 20 results. Otherwise it demands the same 8, and that the ninth wait is refused. The join and the compensation must still fit. |
