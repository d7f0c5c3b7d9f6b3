# L61: a recovery chose a damaged heir over a whole one

Found by a tester of the operator's tools, by reading, as lead 61.

**How it showed.** Of two survivors with the same log, the first in the layout became the heir, even if its scrub had found damage. The report did not mention the damage. This was reproduced on statuses, and not on processes.

**Cause.** `findHeir` compared only the logs.

**Fix.** A whole copy wins a tie. The report marks a damaged survivor, and if that is the heir, says how to go on from the next best copy.

A damaged copy that has more still wins. The other choice is sure to lose those entries, while the damage may be in a part that is never needed. Nor does damage count when a recovery is repeated, since the first heir may be just beginning to take writes.

**Tests.** Two cases of `TestWhatIsRecoveredFromWhere`, and `TestARecoveryThatIsRepeatedKeepsItsHeir`.

**Cost.** One more field in the report. A replica forgets its damage at a restart, until its next scrub finds it.
