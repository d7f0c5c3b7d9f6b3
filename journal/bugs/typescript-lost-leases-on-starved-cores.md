# TypeScript lost the leases of blocking code on starved cores

**How it showed.** `TestTypeScriptKeepsItsLeasesWhileHandlersBlockAfterAnOutsideAwait` once left 4 of its 16 jobs as dead letters, though every handler had succeeded. Its twin with a preload, and "a bundled worker keeps its lease
through a block", each failed once too. None of those runs was traced.

**Reproduction.** The test's program ran in 30 copies against one node, all on two cores beside 30 or 40 busy loops, with a trace of each pop, round of the thread, link and ack. Of 105 runs, 32 failed.

**Causes and fixes.**

1. *The thread's first renewal ran cold.* It took 35 ms of CPU up to its write, and later ones 9: codecs are compiled at first use, and Node loads its HTTP client lazily. With a twenty-fifth of a core that is half of the lease. In 28 of
   the 32 failures the first round was refused or unanswered. The thread now rehearses a round against a stand-in in memory before it says that it is ready. A rehearsal with the real node was not tried: it would cost each process a connection,
   and make its start depend on the network.
2. *An ack was given up while its lease lived.* Its time ended one lease after the last granted extension was *sent*. That is right for what a holder may trust, but an ack is worth trying until a lease after the *answer*. It hit the handlers that had
   ended first, four of them in one trace, so it is the likeliest cause of the 4 of 16.
3. *The thread stopped when the block did,* though the node had dropped the silent links, and the event loop had yet to dial. It now goes on for one lease, unless the event loop hangs. `TestTypeScriptKeepsItsLeaseWhileItDialsAnewAfterABlock`
   has a program that lost its job in 3 of 3 runs without this.
4. *The thread opened a lease link beside its own connection* when a round took over 250 ms, and the move discarded the answers under way. It no longer does.
5. *A job that had yet to begin was given back because an extension's answer was late,* and was then popped again during a block. It now waits a lease longer for that answer, and begins only after it.

**Failures, with the old and the new side by side under one load.**

| program | before | 1 to 4 | 1 to 5 |
|---|---|---|---|
| 16 jobs, 40 busy loops | 17 of 45 | 1 of 45 | |
| the same again | 11 of 30 | 1 of 30 | 0 of 30 |
| the bundled test's worker, unbundled, 80 busy loops | 8 of 20 | | 0 of 20 |

The first four were not measured one by one, and only the third has a test of its own.

**Wrong guesses.** In the traces that were read, the thread had started, and knew of each lease in time. The cold start had been dismissed because 50 ms looked small; the share of a core multiplies it.

**Not mended.**

- A pop that is answered during a block longer than the lease brings jobs that the thread cannot know of. They lose an attempt, though no handler has seen them.
- The thread gives a lease up when no renewal that it sent within the last lease has been answered, though one may have been applied. So enough starvation still ends a lease of 2 s.
