# BU11: an old TypeScript SDK threw at the history of a race

A test of old SDKs found it. `runs.history` threw a `TypeError`.

**Cause.** The node hid the newer kinds of step from such clients only in claims.

**Fix.** It hides them in histories too.

**Test.** "an old client can read the history of a race" (a test until format 13).
