# The tests that the barrier's rules have replaced

A second reader, a model, has read these diffs against `c0b31c01`.

| test | change | verdict |
|---|---|---|
| `outlastStrayCalls` | It passes 21 s, not 11. | Sound. Other tests hold the wait between 18.5 and 20.5 s, and that of format 12 between 9 and 11. |
| `TestFork`, `forkChild` | They outlast stray calls after a fork. | Sound. They forked a held run and demanded that nothing waits, which is RD3. No assertion has changed. |
| `withAndWithoutAStepOut`, `TestRandomRuns` | They outlast stray calls before the retention passes. | Sound. They still demand that no row is left, with the same seeds and work. |
| "a child that only waits hands the room back to its busy parent" (a test until format 13) | It runs at format 12. | Sound. It demands PR4's behaviour, and keeps all its assertions. |
| "a child that polls for a signal hands the room back" (a test until format 13) | It is the first half of a test of the raise. | Sound, and stricter. |
| `TestABusyParentDoesNoWorkWhileItsChildWaitsForAnothersSignal` | It is no longer open. | Stricter: it has a second kind of wait, and a third run. |
| `TestABusyParentGetsItsRoomBackUnderTwoLimits` | The child ends, where it waited. | **A check was lost:** format 12's handing back under two limits, whose code is still there. The test has both cases again. |
| `TestACallHasEndedBeforeItsRefundThoughItsWorkerHearsNothing`, which is new | Its cut also loses the answers to waiting claims. | Stricter, with the same assertion. |
