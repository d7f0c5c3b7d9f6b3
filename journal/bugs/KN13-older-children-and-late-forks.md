# KN13: a child from before format 9 paid after its parent had refunded

Found by a test of upgrades from outside. A review of the same code found that a child's fork was not paused after a lost race,
if the parent had since been replaced or had continued as new.

**Cause.** A child joined its parent's scope only at its start. A lost race was looked for only in the present history.

**Fix.** At the raise to format 11, each partition goes through its runs, and an older child asks its parent to adopt it (`recheck.go`).
A replaced parent's history is read too, and a run remembers across generations that a branch with a child has lost.

**Left.** Format 9 must apply entries as its release did, so the bug stays until the raise to 11, and until the pass has reached the child.
A middle generation is recognized by hashing its incarnation forward, so its child is not adopted after 16,384 more generations.

**Tests.** `TestTheRaiseReachesTheChildOfAMiddleGeneration`,
`TestTheRaisePutsOlderChildrenInTheirParentsScopes`, `TestAForkIsPausedAfterALostRaceThatItsParentsHistoryNoLongerShows`.

[A forked parent](an-older-child-missed-its-parents-fork.md) had a gap of its own.
