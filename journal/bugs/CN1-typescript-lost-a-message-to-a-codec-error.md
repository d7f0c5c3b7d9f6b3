# CN1: in TypeScript, a passing error of the codec replaced a failure's message

An independent test of the clients found it. It is CL10, which had been mended only in Go.

**Cause.** `sealText` swallowed the codec's error, also for failures that are recorded.

**Fix.** That error blocks the run, as it does for a result. Only the reason for a block and a job's last error get the stand-in.

**Test.** `sdk/typescript/test/codec-outage.test.ts`.
