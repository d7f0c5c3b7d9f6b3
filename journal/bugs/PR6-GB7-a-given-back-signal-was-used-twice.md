# PR6, GB7: a signal that a loser had used was given back

Found by independent tests of the fixes of KN1 and PR2. A payment was refunded by the loser's compensation, and then read again (PR6).
A cart's last item began a second run, and its other items became dead letters (GB7).

**Cause.** Signals were judged at the loser's WIN, before its compensations. Code that only collects a signal leaves no step that shows it.

**Fix.** They are judged at the join, and one that a compensation follows is listed as in doubt. So is one with a start, if another wait
follows it. A loop's earlier signals count as used, with or without keys.

**Tests.** `TestALoserDoesNotGiveBackASignalThatItsCompensationMayHaveRefunded`, `TestASignalThatALoopHasCollectedStartsNoSecondRun`.
