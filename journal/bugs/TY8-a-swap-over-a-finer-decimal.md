# TY8: a TypeScript swap succeeded over a change beyond the 17th digit

Found by an independent test of the fix of TS7, which had caused it.

**Cause.** Two spellings were compared after rounding.

**Fix.** A stored number that JavaScript cannot hold must be in the expected value too.

**Test.** `sdk/typescript/test/options.test.ts`.
