# OP13: a short retention let a refund overtake a charge

Found by an independent test of retention, on real processes.

**Cause.** A run's row has what the next run under its id must wait for, and expiry did not ask what a deletion asks.

**Fix.** [Rule 2](../design/four-rules-for-runs.md). A run is kept while it may still act. A terminate now also makes remnants of its unsent messages, which the next run had never waited for.

**Left.** The next run does not wait for the outbox of a run that has completed. It undoes nothing of that one's, and the remnants would cost each booking three rows.

**Test.** `TestARunIsKeptWhileItsCallMayAct`, `TestARefundWaitsForWhatTheRunBeforeHasSent`.
