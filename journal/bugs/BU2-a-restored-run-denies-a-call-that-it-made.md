# BU2: After a restore, a call that the lost history made fails as "not made", so a popped job is charged twice and never refunded

Found by a test of restores from outside. A restored run said that a call was not made, though the lost history had made it.

**Cause.** A call that was not open was taken for one that had never begun.

**Fix.** The activation says whether calls are in doubt, and how many events there were when the doubt ended. Calls for such jobs
are made again. A plain flag would not do, since a release can end the doubt before a worker is back. TypeScript still has the old
rule.

**Test.** `TestAnActivationTellsOfCallsThatALostHistoryMayHaveMadeAlsoOnceTheDoubtHasEnded` covers home's side only.
