# BU8, LD5, KN11: after a loss, calls had new keys and nothing was paused

Independent tests of restores found the first two. A loop continued as new sooner than in the lost history, and keys belong to a generation.

A run whose keys may be new is now paused once, for a reason that no release ends (`workflow/new_keys.go`). Carrying the keys
across generations would change every SDK's keys, and was judged too risky. The cost is that each looping run which lives through
a loss needs a resume, perhaps much later.

`TestNoReleaseDecidesTheKeysOfAGenerationThatALossMayHaveMoved` covers BU8 and LD5. For KN11 there are
`TestARunOfFormat5IsPausedBeforeItStartsAnotherAfterALoss`, `TestARunIsPausedAfterALossIfItsStartsAreCountedTogether` and
`TestTheRunOfAJobWithoutAnIDIsPausedIfALossMayHaveRepeatedItsPush`.

These cases stay open under KN11:

- A generation that ends later than the lost one makes its last calls under new keys before the pause.
- After a release, a run is not paused if it lies more than four starts below one that was in doubt.
- A client starts a lost run again with a new request.

No safe fix is in sight for these. Only the lost history knows where its generation ended, or that it had the client's run. Without the bound of four,
an endless chain of runs would have each loop that it starts paused for ever, and any other bound leaves the same gap further down.
