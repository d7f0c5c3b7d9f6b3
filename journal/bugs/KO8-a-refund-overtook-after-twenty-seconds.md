# KO8: a refund overtook a child's charge if the terminate took over 20 s

Found by reading.

**Cause.** Waits for an earlier run's scope had a cut-off and a bound of eight, since they could form circles.

**Fix.** [Rule 1](../design/four-rules-for-runs.md). They cannot now, so both are gone.

**Test.** `TestARefundWaitsForAChildsCallHoweverLateItsTerminateArrives`, which shows it in format 13, and `TestTheRunsOfABusyIDHandNoWaitDownForEver`.
