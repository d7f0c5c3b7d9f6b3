# KN41: two copies of the TypeScript SDK did not cover each other's blocks

A review found it. A step of one copy that blocked before its first await cost the other copy its leases.

**Cause.** Each copy told only its own thread that the code might block.

**Fix.** It tells those of all copies.

**Test.** `sdk/typescript/test/copies.test.ts`.

**Left.** A worker that ran for 5% of 25 s, in slices of 1 to 100 ms, lost no lease. It finished all of 300 runs if their calls were trivial. If each call
computed for 3 ms, it recorded 100 to 173 steps, but finished as few as none. With 2 ms in each 1.2 s it also loses leases, which `make open-checks` shows.
To home such a worker looks frozen.

**A later attempt.** A worker with 20 ms in each 1.2 s asked its home 1,500 questions in 30 s, and made two calls. Each call that only waited for its turn
had a watch on its hold already, which asks once a second. The watch now begins with the code ("a call is watched only once its code begins"), and
that worker finished 12 runs where it had finished none. Letting only 16 calls ask a second time gained nothing clear: 22 runs there, and none against 12 with 5 ms in each 100.
These are single runs on a shared machine. To count the wait in the worker's line as the answer's way would have weakened the promise of 100 ms.
With 5 ms in each 500 it still finishes none. The check's 2 ms in each 1.2 s add up to less than it takes to claim its runs.
