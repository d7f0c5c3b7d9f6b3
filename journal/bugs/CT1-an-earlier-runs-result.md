# CT1: the console showed an earlier run's result for the run that replaced it

Found by an independent test of the console.

**Cause.** The box of a result had the same key for every run, so a refresh kept it.

**Fix.** Its key is the run's uid and the time of its end.

**Test.** `TestAnOpenPageShowsTheResultOfTheRunThatHasTakenItsID`.
