# BB2: TypeScript did not pace a workflow's code between its steps

Found by a tester of the clients, on real processes.

**How it showed.** A workflow calculated for 50 ms before its first step, or between two. With 300 ready runs the worker lost its lease seven times, and healthy runs were shown as crashing.

**Cause.** The runs of a claim began in one run of microtasks, and the outcomes of steps were handed on likewise. The thread of [YY3](YY3-blocks-after-an-outside-await.md) gets its renewals only between two such runs.

**Fix.** The start of a run and the outcome of a live step wait in the line for answers. The line for starts would put them behind a whole backlog of handlers. A replay joins that line only when its slice of 10 ms is used up, since the code between the steps of one long history adds up too.

**Test.** Three tests in `blocking-code.test.ts`.

**Cost.** Each run and each live step passes through the line once more, and each replayed step reads the clock. That was not timed.

A step's outcome also waits behind every handler in its process that has awaited a read or a write, since those stand in the same line. A tester of this fix found that (II2). One process ran a worker and a queue's consumer with a backlog, whose handler read a key and then calculated for 20 ms. A run of ten trivial calls took:

| The consumer's concurrency | Before the fix | With it |
|---|---|---|
| 16, the default | 0.4 to 0.5 s | 1.9 to 2.5 s |
| 64 | 0.4 to 1.0 s | 6.4 to 9.6 s |
| 256 | 4.7 s | 32 s |

Nothing was lost or repeated. Where the handlers blocked without a read first, the run took 0.5 s in place of 14 s. A worker in a process of its own does not share the line. Runs could be given a line of their own, but that changes the rotation on which several other fixes rest, and it was not tried.

**Relatives.** A run on probation starts unpaced, since its time counts from when it may begin.
