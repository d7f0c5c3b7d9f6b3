# BB2: TypeScript did not pace a workflow's code between its steps

Found by a tester of the clients, on real processes.

**How it showed.** A workflow calculated for 50 ms before its first step, or between two. With 300 ready runs the worker lost its lease seven times, and healthy runs were shown as crashing.

**Cause.** The runs of a claim began in one run of microtasks, and the outcomes of steps were handed on likewise. The thread of [YY3](bug-YY3-blocks-after-an-outside-await.md) gets its renewals only between two such runs.

**Fix.** The start of a run and the outcome of a live step wait in the line for answers. The line for starts would put them behind a whole backlog of handlers. A replay joins that line only when its slice of 10 ms is used up, since the code between the steps of one long history adds up too.

**Test.** Three tests in `blocking-code.test.ts`.

**Cost.** Each run and each live step passes through the line once more, and each replayed step reads the clock. Speed was not measured.

**Relatives.** A run on probation starts unpaced, since its time counts from when it may begin.
