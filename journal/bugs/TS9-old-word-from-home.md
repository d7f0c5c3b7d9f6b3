# TS9: a TypeScript worker began a call long after a terminate

An independent test of the TypeScript SDK found it. The claim's answer had lain unread during another step's block.

**Cause.** Word from home was dated when it was read.

**Fix.** It is dated by its request. As in Go, every call is now opened before its code starts, which costs a commit, and a yes of
`shouldContinueAsNew` is recorded. That function cannot wait, so whatever follows it waits for the record. A call also fails if
its popped job's lease has run out, and gives its slot back if its home is silent.

**Test.** `sdk/typescript/test/own-time.test.ts` and `TestARunTakesTheSameStepsUnderTheSameKeysFromEachPrefixOfItsHistory`.
