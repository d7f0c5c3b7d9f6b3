# US4: a null in a bulk filter terminated every customer's runs

A trial of bug reports about other systems found it. `idPrefix: null` was dropped.

**Cause.** The guard looked only for `""` and `undefined`.

**Fix.** A null or empty condition, and empty tags, are refused.

**Test.** `sdk/typescript/test/options.test.ts`.
