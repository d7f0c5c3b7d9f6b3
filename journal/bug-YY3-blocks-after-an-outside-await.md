# YY3: in TypeScript, blocks that follow an outside await add up

Found by a tester of the fix for [I1](bug-I1-an-await-before-the-blocking-part.md), on real processes and with no fault.

**How it showed.** Each handler awaited a file operation or a timer, and then blocked for 400 ms of a lease of 2 s. Sixteen jobs took 43 successful calls of the handler, and 15 or 16 became dead letters.

**Cause.** The SDK lets the next handler start once the last waits for I/O, so all start at once. Their waits end in one turn of the event loop, and they block back to back. The extensions need that same loop.

**What was considered.** The SDK does not resume these handlers, so it cannot pace them. To write a due renewal to the socket when a handler ends would miss one that goes on to another await. And as far as we know Node's TLS, it finishes a write only when the loop turns. Neither was built.

**Fix.** While a process holds a lease, a promise hook asks for a tick after each run of microtasks. There, and when a handler ends, the SDK looks at how long this turn of the loop has taken. From a tenth of a lease on, it hands each renewal that is due to a worker thread, which connects and sends it. That holds for jobs, group members and workers. The user's callbacks keep their order.

- The thread sends only what it is handed, and gives up after a lease. A process that hangs in a block hands it nothing. A turn of over twenty leases is taken for an endless one, such as a loop through `process.nextTick` or, since [EE1](bug-EE1-handlers-that-are-resumed-together.md), of microtasks.
- A holder counts only a renewal that was granted, from before it was handed over, and not if it has heard of a recovery since. The thread accepts only the nodes that the client would.
- A member counts one only if the answer is there before its lease ends, since a late sync joins anew. Such a sync releases no stream. A worker starts no step on the strength of one.
- The thread is started at the first long turn. That was too late for a lease of 2 s on crowded cores, so a consumer with a lease under 3 s waits for the thread before it begins.
- A job is renewed until its outcome has been recorded, since the ack leaves only when the loop turns.

**Test.** `TestTypeScriptKeepsItsLeasesWhileHandlersBlockAfterAnOutsideAwait`, and `TestTypeScriptKeepsEachKindOfLeaseThroughALongTurnOfTheEventLoop` under TLS. All their cases fail without the thread. `TestATypeScriptProcessThatHangsAfterALongTurnLosesItsLeases` guards the other side.

**Cost.** The hook is called for each continuation of a promise in the process. In three runs each on a busy machine, a job took 126 to 204 µs of CPU where it took 144 to 182, and a step 126 to 144 µs where it took 101 to 137. A process that has had a long turn, or consumes with a lease under 3 s, keeps a thread, which took 0.3 s of CPU to start and 24 MB. It opens a connection for each batch of renewals. One that hangs just after a renewal was handed over can keep its lease for up to one lease longer, and one that loops through `process.nextTick` for twenty.

**Relatives.** One block that outlasts a lease still loses it. So do blocks that add up where there can be no thread, as in a bundle without its file, or while a worker's lease is split, or in callbacks that settle no promise. A worker on a very crowded machine may lose its lease in its first long turn, while the thread starts. A step's own time-out still counts the time for which others block.

**Still open.** Of those, the callbacks were reproduced: all 16 jobs became dead letters. `TestTypeScriptKeepsItsLeasesWhileCallbacksBlockThatSettleNoPromise` shows it, and is expected to fail. A hook on every callback would see them, at a cost to the whole process, and was not tried.
A single long block cannot be told from a process that hangs, whose lease must end. A bundle without the file is a wrong installation, which the SDK's README warns of. The split of a lease and the slow start of the thread were not reproduced. Each costs a lease, and the holder is fenced.
