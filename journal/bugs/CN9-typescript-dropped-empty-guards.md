# CN9: TypeScript dropped `uid: ""` and `createdBefore: 0`

An independent test of the clients found it. Runs were terminated that those guards should have spared.

**Cause.** The protocol takes both values for absent.

**Fix.** An empty `uid`, `runId` or `orderKey` is refused, and so is a bound that is no date. An empty `route` still means none, as in Go.

**Test.** The case of an empty uid in `sdk/typescript/test/options.test.ts`.
