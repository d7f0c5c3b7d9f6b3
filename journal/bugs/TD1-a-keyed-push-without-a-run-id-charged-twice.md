# TD1: a keyed push without a run id still charged twice

Found by an independent test of format 14's rules for runs, on real processes. After a restore it ran under new keys. So did an SDK's own retry across a recovery (TD8), which format 13 had paused.

**Cause.** A call's key has the run's id in it, and that had the job's number.

**Fix.** The run of a keyed job is named by the job's origin. [The keys of a start that is sent again](../design/keys-of-keyed-starts.md) has more.

**Test.** `TestAKeyedStartThatIsSentAgainAfterALossHasItsKeys`, which now compares ids too.
