# TD6: a loser's debt from before the raise was not listed

Found by an independent test of format 14's rules for runs, on real processes. A run was between a race and its end when the format was raised, or its workers were replaced.

**Cause.** An end with a report kept the words from being read, though the join had had none.

**Fix.** The words are read unless the end and every join with compensations have reported.

**Test.** `TestADebtIsReportedAndNeverReadFromAText`.
