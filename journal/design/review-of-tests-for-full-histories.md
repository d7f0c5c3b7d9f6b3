# A review of the tests that full histories and unknown fields have changed

| test | verdict |
|---|---|
| `TestVisitsAtTheSameTimeLeaveRoomForCompensations` | As strict. It has the same load, and wants the same error and exactly one compensation, now after a cancel. |
| `TestAWorkerFollowsWhatAnActivationSaysOfAFullHistory` | As strict. A worker that ignored the flag would complete the run, which must be blocked. |
| `TestLimitsGetAClearError` | Stricter. It wants the same errors, and also checks which runs end. |
| `TestRunThatCannotRecordAStepIsStillCompensated` | As strict, and it also checks that nothing is undone before the cancel. Its halving of sizes is no longer reached. |
| `TestABatchThatContinuesAsNewInTimeMakesEachCallOnce`, and its TypeScript twin | Weaker, since no call is refused any more. `TestAFullHistoryBlocksItsRunUnderTheWorkersOfEachRelease` now checks for both SDKs that a refused call was not made. |
| `TestWaitsForLargeResultsOfChildrenLeaveRoomForCompensations` | As strict. One order has fewer waits, but it checks that the next is refused. |
| `TestASignalThatDoesNotFitInTheHistoryIsKeptForTheNextGeneration` | It was as strict, but expected waits to fail. With this review it expects them to be withdrawn, which nobody else has checked. |
| `TestATypeThatDecodesItselfKnowsOnlyTheMapsThatItWritesBack` | Stricter. The expectation that was reversed now blocks a run where it let a loss pass. |
