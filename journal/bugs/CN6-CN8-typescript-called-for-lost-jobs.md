# CN6, CN8: TypeScript made calls for jobs that another consumer had

An independent test of the clients found both. They are SK8 and SK4, which had been mended only in Go.

**Cause.** A join took a branch's lapsed lease for an ack. A stopping worker handed an opened call back as if it had begun.
A comparison with Go showed two more: a join forgot the jobs that a branch had popped, and any refused step ended all checks.

**Fix.** A join keeps a lapse and the branches' own jobs. A worker says that the call has not begun before it lets the run go.
Only a refusal as `lease_lost` ends the checks.

**Test.** `sdk/typescript/test/popped-jobs.test.ts`.
