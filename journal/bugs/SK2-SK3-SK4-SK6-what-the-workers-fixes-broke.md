# SK2, SK3, SK4, SK6: what the fixes of the Go worker broke or left out

An independent test of those fixes found all four.

| id | how it showed | cause | fix | test |
|---|---|---|---|---|
| SK2 | One call that computed stopped all other steps. | The worker's pace had no least rate. | A batch begins each second, unless the delay is over 240 ms. | `TestCodeStillBeginsSlowlyWhileOtherCodeKeepsTheProcessorsBusy` |
| SK3 | The advice to continue as new did not free a full run. | Its record was refused like other values. | It may use the reserve. | `TestTheAdviceToContinueAsNewHasRoomWhereOtherValuesHaveNone` |
| SK4 | After a stop, first calls were made for lost jobs. | Opened calls were handed back as if they had begun. | The worker first says that they have not. | `TestAStoppingWorkerSaysWhichOpenedCallsHaveNotBegun` |
| SK6 | `err == ErrNoJob` was false. | `PopFrom` wrapped it. | It no longer does. | `TestARequestThatCannotDecodeSaysWhetherItMayHaveApplied` |
