# TS12: a mistake that was found as a step was sent failed its run for good

An independent test of the TypeScript SDK found it. A number as a child's id had the run refunded.

**Cause.** The SDK's own refusal was taken for the cluster's.

**Fix.** It blocks the run.

**Test.** `sdk/typescript/test/options.test.ts`.
