# FE5: a refund waited for a fork that nothing canceled

Found by an independent test with random families of runs.

**Cause.** A terminated run adopted the fork of its child, and passed no cancel on.

**Fix.** [Rule 1](../design/four-rules-for-runs.md). A stopped scope takes no member, so the fork is paused. That also settles the lead of a fork under a terminated parent that was not paused.

**Test.** `TestTheForkOfATerminatedRunsChildIsPausedAndHoldsUpNoRefund`.
