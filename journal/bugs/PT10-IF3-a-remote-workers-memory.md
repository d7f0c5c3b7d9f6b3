# PT10, IF3: a remote worker's memory was miscounted

Found by independent tests. Each result that was kept apart counted as 1 MiB, so a fan-out never fitted. A worker's own lanes did not count at all.

**Fix.** Such results count as they are fetched. Workers share a third of the budget, and a further one is sent away. A run that really cannot fit is still handed back without end.

**Test.** `TestResultsThatAreKeptApartTakeOnlyTheirOwnSize`, `TestGuestsSettleInAThirdOfTheBudgetAndLeaveThePoolAlone`.
