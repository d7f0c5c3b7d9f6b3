# FE1: a loser's refund overtook the charge of a replaced run

Found by an independent test of workflows, on real processes. It showed for 16 of 16 bookings.

**Cause.** Inherited calls belong to no branch, and a loser's compensation waited only for its own branch's work.

**Fix.** [Rule 2](../design/four-rules-for-runs.md). Every compensation waits for all work that is ending.

**Test.** `TestALosersRefundWaitsOutTheCallOfTheRunWhosePlaceItHasTaken`, and `TestFamilies`.
