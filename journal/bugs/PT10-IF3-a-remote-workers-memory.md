# PT10, IF3: a remote worker's memory was miscounted

Found by independent tests. Each result that was kept apart counted as 1 MiB, so a fan-out never fitted. A worker's own lanes did not count at all.

**Fix.** Such results count as they are fetched. Workers share a third of the budget, and a further one is sent away. A run that could not fit even an idle node is blocked, and says so. A worker that has lacked room for a large run claims smaller ones again after 2 s.

A commit whose reads could never fit was still put off for ever, since the node kept every value. It now keeps only the version of a large
one. One commit at a time may also use the room that is otherwise left to spare, which a large run would never have.

**Test.** `TestACommitMayReadMoreThanItsNodeCanKeep`, `TestResultsThatAreKeptApartTakeOnlyTheirOwnSize`, `TestGuestsSettleInAThirdOfTheBudgetAndLeaveThePoolAlone`, `TestARunThatCanNeverFitIsBlockedAndOthersGoOn`.
