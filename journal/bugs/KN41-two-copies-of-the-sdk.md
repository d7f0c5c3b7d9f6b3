# KN41: two copies of the TypeScript SDK did not cover each other's blocks

A review found it. A step of one copy that blocked before its first await cost the other copy its leases.

**Cause.** Each copy told only its own thread that the code might block.

**Fix.** It tells those of all copies.

**Test.** `sdk/typescript/test/copies.test.ts`.
