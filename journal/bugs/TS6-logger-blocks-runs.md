# TS6: a logger that wrote to Keelson blocked runs

An independent test of the TypeScript SDK found it. A failing call was blocked at its third attempt.

**Cause.** The logger ran in the context of the run.

**Fix.** It runs outside, as the observer does.

**Test.** `sdk/typescript/test/options.test.ts`.
