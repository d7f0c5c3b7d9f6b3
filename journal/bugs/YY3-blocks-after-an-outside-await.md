# YY3: in TypeScript, blocks that follow an outside await add up

Found by a tester of the fix for [I1](I1-an-await-before-the-blocking-part.md), on real processes and with no fault.

**How it showed.** Each handler awaited a file operation or a timer, and then blocked for 400 ms of a lease of 2 s. Sixteen jobs took 43 successful calls of the handler, and 15 or 16 became dead letters.

**Cause.** The SDK lets the next handler start once the last waits for I/O, so all start at once. Their waits end in one turn of the event loop, and they block back to back. The extensions need that same loop.

**What was considered.** The SDK does not resume these handlers, so it cannot pace them. To write a due renewal to the socket when a handler ends would miss one that goes on to another await. And as far as we know Node's TLS, it finishes a write only when the loop turns. Neither was built.

**Fix.** While a process holds a lease, a promise hook asks for a tick after each run of microtasks. There, and when a handler ends, the SDK looks at how long this turn of the loop has taken. From a tenth of a lease on, it hands each renewal that is due to a worker thread, which connects and sends it. That holds for jobs, group members and workers. The user's callbacks keep their order.

- The thread sends only what it is handed, and gives up after a lease. A process that hangs in a block hands it nothing. A turn of over twenty leases is taken for an endless one, such as a loop through `process.nextTick` or, since [EE1](EE1-handlers-that-are-resumed-together.md), of microtasks.
- A holder counts only a renewal that was granted, from before it was handed over, and not if it has heard of a recovery since. The thread accepts only the nodes that the client would.
- A member counts one only if the answer is there before its lease ends, since a late sync joins anew. Such a sync releases no stream. A worker starts no step on the strength of one.
- The thread is started at the first long turn. That was too late for a lease of 2 s on crowded cores, so a consumer with a lease under 3 s waits for the thread before it begins.
- A job is renewed until its outcome has been recorded, since the ack leaves only when the loop turns.

**Test.** `TestTypeScriptKeepsItsLeasesWhileHandlersBlockAfterAnOutsideAwait`, and `TestTypeScriptKeepsEachKindOfLeaseThroughALongTurnOfTheEventLoop` under TLS. All their cases fail without the thread. `TestATypeScriptProcessThatHangsAfterALongTurnLosesItsLeases` guards the other side.

**Cost.** The hook is called for each continuation of a promise in the process. In three runs each on a busy machine, a job took 126 to 204 µs of CPU where it took 144 to 182, and a step 126 to 144 µs where it took 101 to 137. A process that has had a long turn, or consumes with a lease under 3 s, keeps a thread, which took 0.3 s of CPU to start and 24 MB. It opens a connection for each batch of renewals. One that hangs just after a renewal was handed over can keep its lease for up to one lease longer, and one that loops through `process.nextTick` for twenty.

**Relatives.** One block that outlasts a lease still loses it. So do blocks that add up where there can be no thread, as in a bundle without its file, or while a worker's lease is split. A worker on a very crowded machine may lose its lease in its first long turn, while the thread starts. A step's own time-out still counts the time for which others block.

**Callbacks that settle no promise.** The promise hook did not see blocks in plain callbacks, such as those of timers, and all 16 jobs became dead letters. While a process holds a lease, it now also has an async hook, which looks before each callback.
`TestTypeScriptKeepsItsLeasesWhileCallbacksBlockThatSettleNoPromise` fails without it. In two runs of a bare loop on Node 20, the two hooks added about 0.35 µs of CPU to each await, and 3 to 4 µs to each turn of the event loop. That falls on the whole process.

**A preload that fails in the thread (lead 73).** A thread loads the modules that `NODE_OPTIONS` preloads. If one threw there, the thread ended without a word, and all 16 jobs became dead letters. The SDK now starts it once more without those options.
It tries with them first, since a preload may be what finds the SDK's modules. If there can be no thread, the process gets one warning. The tests are `TestTypeScriptKeepsItsLeasesThoughAPreloadFailsInItsThread` and `TestTypeScriptWarnsIfItsThreadCannotStart`.
The second start needs a turn of the loop, so with such a preload and a lease of 3 s or more, the first long turn is not covered.

**A member that is stopped while the thread cannot connect (lead 72).** A member leaves only once the thread has nothing more to send for it, since a later sync would join anew. A thread that cannot connect tries for a whole lease, so the last positions were never saved, and their records were handled again.
The member now first saves its positions and gives up its streams on its own connection, with a sync that says that it is stopping. `TestATypeScriptMemberThatIsStoppedSavesItsPositionsThoughItsThreadCannotConnect` fails without that. It withholds the thread's errand.
A tester found the same cause (OO6) on a real node that had run out of file descriptors. After a turn of 1.2 s there, the position was saved in two runs of two with the fix, and in none without.
After a turn of 4 s the records are still handled again. The node hangs up after 2.6 s of silence, and takes no new connection, so the member is cut off and can save nothing. The protocol's page had given that time as 8.4 s, and is corrected.

**What no hook can mend.** A single long block cannot be told from a process that hangs, whose lease must end. A bundle without the file is a wrong installation, which the SDK's README warns of. The split of a lease and the slow start of the thread were not reproduced. Each costs a lease, and the holder is fenced.
