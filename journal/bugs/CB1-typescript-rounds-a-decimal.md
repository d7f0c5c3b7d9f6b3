# CB1: a TypeScript transaction rounded a decimal that it never touched

An independent test of the clients found it. An amount of 32 digits was left with 17.

**Cause.** Only whole numbers were checked.

**Fix.** A put in a Tx is refused if it has the rounded form of a stored number. To refuse the read would block live runs. So are a swap outside a Tx and a run's next input.

**Test.** `sdk/typescript/test/options.test.ts` and `sdk/typescript/test/spellings.test.ts`.

**Left.** A copy elsewhere is rounded, which a test there shows, marked as to do. Python's fix does not carry over, since a number has no identity.
To remember digits by value would turn every later 1 into the 1.00000000000000000001 that the process once read.
