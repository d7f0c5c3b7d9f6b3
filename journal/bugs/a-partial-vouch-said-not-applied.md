# A partial `cluster vouch --all` said both "has made a change" and "not applied"

**Cause.** A failure after a write got its words and its exit code, but kept the whole text of the last refusal, with that one's outcome.

**Fix.** For every command, such a failure leaves that outcome out.

**Test.** `TestAVouchForAllCoversAHalfThatForksAfterIt`.
