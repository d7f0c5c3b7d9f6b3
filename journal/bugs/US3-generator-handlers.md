# US3: a handler that was a generator had its jobs acked without running

A trial of odd handlers found it. All 20 jobs were gone.

**Cause.** Whatever a handler returned counted as success.

**Fix.** A generator that is returned makes the consumer or the transaction fail, and the job is given back with its attempts. The
result is judged, and not the function, since a wrapper hides that.

**Test.** `sdk/typescript/test/options.test.ts`.
