# A partial `cluster vouch --all` said both "has made a change" and "not applied"

**Cause.** A failure after a write got its words and its exit code, but kept the whole text of the last refusal, with that one's outcome.

**Fix.** For every command, such a failure leaves that outcome out. That showed a twin: `workflow update` said both of an update that
its run could not decode. There "not applied" is the true one, as in the SDKs, so it now exits with 1 unless it has started the run.

**Test.** `TestAVouchForAllCoversAHalfThatForksAfterIt`, and `update.txtar`.
