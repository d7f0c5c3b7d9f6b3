# A second reading of format 6's children, keys, full histories, schedules and bounds

Each change was read for a bad order of events, which was then forced in the views. Each fix has a test that failed before it.

## What was wrong

| order of events | what happened | fix |
|---|---|---|
| A loop of commits starts a run for each item that is due. After a loss, the first is no longer due. | All later runs got new keys, which format 5 had kept. | [Starts are counted for each id](../bugs/PY6-restored-parent-gives-its-child-new-keys.md). |
| A run begins before the raise in a lost history, and again after it. | The runs that it started got new keys. | [The rule goes with the origin](../bugs/PY6-restored-parent-gives-its-child-new-keys.md). |
| A canceled child collects its children's errors, and completes. | It left its scope at once, so the refund overtook a grandchild. | It stays if it was canceled. |
| A failed child's retention ends, or a recovered parent starts it again, while its canceled child goes on. | The same. | Its row is kept while it is a member, and a repeated start moves the membership. |
| An operator cancels a tree, and terminates it when a grandchild hangs. | The terminate stopped at the child that had ended. | That passes it on. |
| A loop of commits and sleeps lives through a loss, or is forked while it is held. | No activation was `settled` again, so it was never advised to continue as new. | Those doubts do not count, since the next generation inherits them. |
| Branches wait for children whose results add up to over 10 MiB. | The waits failed, and a sound run was compensated. | The results are kept apart, as those of calls are. The last release's workers fetch them. |
| Parallel waits fill the reserve while another branch is in a call. | The call could not be recorded, and would be made at every retry. | Waits leave the margin that calls need. |

## What held

Cancels and terminations of 1,000 children amid eight splits. `Detached` on a node of the last release and on a new one at format 5, with both SDKs: the
run blocks, and goes on after the raise. A full parent with a full child. Schedules, idle permits, bounds and `conditions_held` were only read, and nothing was found.
A program that drops a stream's age by setting only its size goes on losing old records. That is the break which the changelog names.

## What is left

- The fork of a child is nobody's child, so its parent may compensate while the fork goes on.
- Parallel waits for signals still fail once those add up to over 9 MiB. A signal that is kept apart could not be set aside at a termination.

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
