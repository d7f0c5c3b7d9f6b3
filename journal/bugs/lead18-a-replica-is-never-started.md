# Lead 18: a replica that was never started

Found by the review of the whole system at `83aab9c`, as a lead.

**How it showed.** A node lacked the upper half of a split that was long over, and its replica of the lower half could not be opened. It never started the upper half.
And a start that had failed was not repeated until the layout changed, if a deletion succeeded in the same pass.

**Cause.** A parent that did not answer was always taken to be about to fork. The deletion's result overwrote the error of the start.

**Fix.** Such a parent is waited for only until the split is over. Both errors are kept.

**Test.** `TestAHalfOfAnOldSplitStartsThoughItsParentIsClosed` and `TestAStartThatFailedIsRepeatedThoughADeletionHasSucceeded`.

**Cost.** A node that starts with a folder from before a split may fetch a snapshot of the upper half that its own log could have made.
