# II1: TypeScript began all the branches of a parallel step in one block

Found by a tester of the fix for [BB2](BB2-code-between-steps.md), on real processes.

**How it showed.** A run had 100 branches, and each calculated for 50 ms before its first step. The worker lost its lease five times and made no call, and the run was paused as one that kills its workers.

**Cause.** One loop calls the code of every branch. No continuation of a promise lies between two of them, so neither the pacing of BB2 nor the hook of [EE1](EE1-handlers-that-are-resumed-together.md) saw that the process was making progress.

**Fix.** Before each branch begins, the renewals that are due are handed to the thread of [YY3](YY3-blocks-after-an-outside-await.md). The branches begin in the same order and the same turn as before.

**Test.** `TestTypeScriptKeepsItsLeaseWhileBranchesBlockBeforeTheirFirstSteps`.

**Cost.** Each branch reads the clock once more, which was not timed. The event loop still does not turn until all the branches have begun, so the limits of that thread apply.
