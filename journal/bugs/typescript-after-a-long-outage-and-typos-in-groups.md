# A long outage ended a TypeScript consumer, and a typo under `Promise.any` ended a run

An independent test of the TypeScript SDK suspected both from reading.

**Cause.** The extension of a job on its way failed as `too_old`, which the consumer took for final. Only the outermost error was looked at for a typo.

**Fix.** Such a job is given back, and the consumer pops again. Typos are looked for in an `AggregateError` too, as Python does in a group.

**Test.** `long-outage.test.ts` and `bug-in-step.test.ts` in `sdk/typescript/test`.
