# I1: in TypeScript, one await before a handler's blocking part starved every lease

Found by a second reader of the fix for F1 and F2, on real processes and with no fault.

**How it showed.** The handlers of F1 and F2 first awaited a resolved promise, or a read. All 16 jobs succeeded and became dead letters, a group of 200 streams repeated records, and calls were repeated.

**Cause.** `turnDue` looked at the time when a handler was started. One that returns at its first await takes none, so all were started in one slice, and then blocked back to back. The answers of one chunk resumed them in the same way.

**Fix.** `startDue` lets one piece of the user's code go at a time, in order. It waits until the microtasks have drained, and only then looks at the slice for the next.
Handlers and steps start through it, and the answers to the client's writes and to its reads of keys and streams are handed over through it. A worker's renewals, a group's syncs and a job's extensions do not wait in that line. A first try in which extensions did lost leases: 16 jobs took 30 calls.

**Test.** `sdk/typescript/test/blocking-code.test.ts`, "the event loop turns between handlers that first await" a resolved promise, a read and a write, and "the answer to an extension does not wait in line behind blocking code".

**Cost.** A `process.nextTick` and a few promises for each handler, step and such answer, which was not timed.

**Relatives.** Handlers that are resumed by something else, such as a file, a timer or an outside request, still block back to back. The fix for [YY3](YY3-blocks-after-an-outside-await.md) keeps their leases. The one line of this fix caused [YY2 and YY4](YY2-YY4-one-line-for-all.md).
