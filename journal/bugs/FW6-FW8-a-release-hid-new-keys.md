# FW6, FW8: after a release, what a run started was not paused over new keys

An independent test of the fix of BU8 found them. A release ended all that a start carried of the loss, so a looping child and
the run of a job without a run id charged again.

A start now says how many starts lie between it and a released run. That ends at four, since a chain of runs would keep it for ever.
`TestALoopThatAReleasedRunStartsIsPausedInItsNextGeneration` and `TestTheRunOfAJobWithoutAnIDIsPausedIfALossMayHaveRepeatedItsPush` cover them.
