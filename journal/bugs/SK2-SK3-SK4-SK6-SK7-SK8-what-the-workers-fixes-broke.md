# SK2, SK3, SK4, SK6, SK7, SK8: what the fixes of the Go worker broke or left out

An independent test of those fixes found them all.

| id | how it showed | cause | fix | test |
|---|---|---|---|---|
| SK2 | One call that computed stopped all other steps. | The worker's pace had no least rate. | A batch begins each second, and a call keeps its turn while it asks home again. With a delay over 375 ms, code begins singly, after a wait that doubles with each piece that has not returned. | `TestCodeBeginsSinglyHoweverFarTheProcessorsAreBehind`, `TestCodeStillBeginsSlowlyWhileOtherCodeKeepsTheProcessorsBusy` |
| SK3 | The advice to continue as new did not free a full run. | Its record was refused like other values. | It may use the reserve. | `TestTheAdviceToContinueAsNewHasRoomWhereOtherValuesHaveNone` |
| SK4 | After a stop, first calls were made for lost jobs. | Opened calls were handed back as if they had begun. | The worker first says that they have not. | `TestAStoppingWorkerSaysWhichOpenedCallsHaveNotBegun` |
| SK6 | `err == ErrNoJob` was false. | `PopFrom` wrapped it. | It no longer does. | `TestARequestThatCannotDecodeSaysWhetherItMayHaveApplied` |
| SK7 | A codec that hung on a result held its run for ever. | Nothing bounded the time after the code's return. | After the time-out, or at least 30 s, the step is put off. | `TestAResultThatIsNeverEncodedStallsItsAttempt` |
| SK8 | A call after a `Parallel` was made for a lost job. | The join took a branch's lapsed lease for an ack. | The join keeps it. | "a join does not take a lease that has run out for an ack" (a test until format 13) |
