# TS8: a step in `finally` applies after a typo (still open)

An independent test of the TypeScript SDK found it. The commit applied, the run was then blocked, and mended code did not match.

**Cause.** The SDK sees an exception only once it has left the workflow's code.

**Fix.** None yet. `Error.prepareStackTrace` is not called when an error is made. A debugger in the process does hear of each
throw, but cannot tell a `catch` that throws on from one that soundly handles a `TypeError`, and made every throw ten times as
slow. The README now says to use a compensation. Python reads the pending exception from the interpreter, which JavaScript does not offer.
To refuse every step in a `finally` would block sound code, so no third attempt was made.

**Test.** `sdk/typescript/test/failed-undo.test.ts` shows it, marked as to do.
