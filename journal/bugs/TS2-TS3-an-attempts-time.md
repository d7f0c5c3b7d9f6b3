# TS2, TS3: TypeScript charged blocks of the event loop to the wrong party

An independent test of the TypeScript SDK found it. Another step's block timed out a call that had succeeded, and a call that
blocked past its own time-out was repeated for ever.

**Cause.** The attempt's clock ran through every block, and a time-out was blamed on Keelson whenever only the thread had renewed
the lease.

**Fix.** Each long piece of code is charged to its owner, and other attempts' clocks stand still. A time-out first lets arrived
answers be read, and counts the thread's renewals. A late success is recorded if the step is still open on that worker. It costs a
reading of the clock for each callback.

**Test.** `sdk/typescript/test/own-time.test.ts`.
