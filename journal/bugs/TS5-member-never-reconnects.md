# TS5: a member whose handler blocked never reconnected

An independent test of the TypeScript SDK found it. The group's position stood still for a whole page of records.

**Cause.** Each new link died in the next block, and the thread's renewals let the records go on.

**Fix.** After a second of blocks, the next record waits for a sync.

**Test.** `sdk/typescript/test/own-time.test.ts`.
