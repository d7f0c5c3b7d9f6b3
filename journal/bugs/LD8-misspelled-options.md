# LD8: a misspelled option was dropped in JavaScript

An independent test of the TypeScript SDK found it. A put with `if_version` overwrote a rival's value.

**Cause.** Each method picked the options that it knew.

**Fix.** `checkOptions` refuses other names, and nulls. The compiler checks that each list of names is whole. A record or the
answer to a start may still be passed whole. Most methods with no options of their own, such as `ack`, do not check yet.

**Test.** `sdk/typescript/test/options.test.ts`.
