# CB7: `transactOnce` took all objects for one key

An independent test of the clients found it. Only the first order was applied.

**Cause.** The key was joined to a prefix before its type was checked.

**Fix.** A key that is no string is refused, in a Tx too.

**Test.** `sdk/typescript/test/options.test.ts`.
