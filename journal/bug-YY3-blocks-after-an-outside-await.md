# YY3: in TypeScript, blocks that follow an outside await add up

Found by a tester of the fix for [I1](bug-I1-an-await-before-the-blocking-part.md), on real processes and with no fault. This bug is open.

**How it showed.** Each handler awaited a file operation or a timer, and then blocked for 400 ms of a lease of 2 s. Sixteen jobs took 43 successful calls of the handler, and 15 or 16 became dead letters.

**Cause.** The SDK lets the next handler start once the last waits for I/O, so all start at once. Their waits end in one turn of the event loop, and they block back to back. The extensions need that same loop.

**What was considered.** The SDK does not resume these handlers, so it cannot pace them. To start one only when the last has ended would do away with concurrency. A fix needs leases that are renewed from a worker thread, with a connection of its own, and a new rule for when a process that hangs loses its work. No code was tried, for lack of time.

**Until then.** The SDK's README says how to stay clear of it: fewer handlers at once, a longer lease, or a worker thread for the blocking work.

**Test.** `TestTypeScriptKeepsItsLeasesWhileHandlersBlockAfterAnOutsideAwait` is expected to fail.
