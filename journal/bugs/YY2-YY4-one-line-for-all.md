# YY2 and YY4: in TypeScript, answers and calls waited behind a whole backlog

Found by a tester of the fix for [I1](I1-an-await-before-the-blocking-part.md), on real processes and with no fault. That fix caused both.

**How it showed.** A process worked off a group's backlog, with 30 ms of blocking work for each record. With 100 streams, a read beside it took 3 s and ignored its signal, and a job with five reads lost a lease of 10 s (YY2). With 8 streams, a workflow's call never began (YY4).

**Cause.** All of the user's code waited in one line. An answer stood behind every handler that had yet to start. A call found at the front that its news from home was over 100 ms old, asked home, and went to the end again.

**Fix.** There are three lines, from which one piece is still let go at a time. A call that is back from home goes first, and its news must be as fresh as before. It has passed the line of starts once, so such calls cannot shut that line out.
Of starts and answers, those that have used up a slice come second in the next. When a request's signal aborts, an answer that has come is handed over at once.

**Test.** The last four tests of `sdk/typescript/test/blocking-code.test.ts`. In the cases that first showed the bugs, the read now took 37 ms, the job 356 ms, and the run with the call 458 ms.

**Cost.** A listener on the signal of each answer that waits, which was not timed. Handlers whose answers wait under one signal are resumed together when it aborts.

**Relatives.** An answer still waits behind earlier answers whose handlers block, and a step's start behind earlier starts. The Go SDK has no such line.
