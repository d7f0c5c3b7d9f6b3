# KN41: two copies of the TypeScript SDK did not cover each other's blocks

A review found it. A step of one copy that blocked before its first await cost the other copy its leases.

**Cause.** Each copy told only its own thread that the code might block.

**Fix.** It tells those of all copies.

**Test.** `sdk/typescript/test/copies.test.ts`.

**Left.** A worker that ran for 5% of 25 s, in slices of 1 to 100 ms, lost no lease. It finished all of 300 runs if their calls were trivial. If each call
computed for 3 ms, it recorded 100 to 173 steps, but finished as few as none. With 2 ms in each 1.2 s it also loses leases, which `make open-checks` shows.
No fix was tried, since to home such a worker looks frozen.
