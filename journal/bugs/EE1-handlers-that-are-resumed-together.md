# EE1: in TypeScript, handlers that one callback resumed still lost their leases

Found by a tester of the fix for YY3, on real processes and with no fault.

**How it showed.** Sixteen handlers awaited one shared promise, or answers that came in one chunk, and then blocked for 400 ms each of a lease of 2 s. Most of their jobs became dead letters.

**Cause.** The SDK looked for renewals that were due only once the microtasks had drained, and all sixteen blocks were in one run of them.

**Fix.** It also looks before each continuation.

**Test.** `TestTypeScriptKeepsItsLeasesWhileHandlersBlockAfterOneSharedAnswer`.

**Cost.** While a lease is held, each continuation reads the clock, which was not timed. A process that loops through microtasks for ever keeps its leases for twenty of their lengths, and no longer for one.
