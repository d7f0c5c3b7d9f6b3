# TG6: a first put stored an enum's fallback

Found by an independent test of the rule for writing back. A gateway passed on `ferry`, and `unknown` was stored.

**Cause.** A first write took any conversion that was stable.

**Fix.** It takes [only tidying](../design/writing-back.md#details-that-had-to-be-decided).

**Test.** `TestAFirstWriteIsOnlyTidied` and `converted.test.ts`.
