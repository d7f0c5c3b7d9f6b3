# KO10: a refund that may have been paid was marked as failed

Found by reading.

**Cause.** Of a retried attempt home has only the error's text, and took it for a clean failure.

**Fix.** A compensating call is `failed` only if its one attempt was heard to fail, and not for lack of time. Any other is `in_doubt`, as is a wait for a child that has run out of time. To call every failed call doubtful was rejected, since a declined refund is the usual debt.

**Test.** `TestATerminateListsWhatTheRunWasUndoing`, whose cases with a retried call now expect `in_doubt`, `TestADebtIsReportedAndNeverReadFromAText`, and the story `owed` on real processes.
