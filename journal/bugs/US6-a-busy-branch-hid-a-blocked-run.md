# US6: a busy branch hid a blocked run

A test that followed the manual found it. Any branch's step cleared the count of blocks, so the run never backed off or counted as stuck.

A step in a branch now clears it only once all branches wait or are joined, or have gone on for five minutes without a block.
So a mended run whose branches never rest shows as failing for that long. A call that takes over five minutes to panic is still hidden.

`TestASiblingsStepsDoNotHideABlockedBranch` and `TestBranchesThatNeverWaitOutlastABlock` cover it.
