# `cluster refuse` blamed a directory that was well

Seen once by an independent test of the runbooks.

**Cause.** Every `unavailable` from a change of the layout was explained as a lost majority, even the edit's own refusal.

**Fix.** That refusal is passed on as it is.

**Test.** `TestARefusalThatComesTooEarlyDoesNotBlameTheDirectory`.
