# TS10: `checkHistory` passed code that failed after a branch's last step

An independent test of the TypeScript SDK found it. A `TypeError` on a recorded quote went unseen.

**Cause.** A stalled branch went on as soon as the last event was asked for.

**Fix.** It first lets the other branches go as far as they can without I/O. In a worker, a replay that is paced can still be
overtaken.

**Test.** `sdk/typescript/test/options.test.ts`.
