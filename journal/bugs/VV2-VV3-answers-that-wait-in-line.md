# VV2, VV3: in TypeScript, an answer's wait in line timed its call out, and a signal let all answers go at once

Found by a tester of the fixes for [I1](I1-an-await-before-the-blocking-part.md) and [YY2](YY2-YY4-one-line-for-all.md), on real processes. Those fixes had caused them, and the tester wrote this one.

**How it showed.** Of 30 calls that read a key and then blocked for 50 ms, 20 passed their time-out of 500 ms (VV2). Answers whose signals timed out in line ran back to back, and 14 of 16 jobs that had succeeded became dead letters (VV3).

**Cause.** The attempt's clock went on once the reply had arrived. And an aborted signal ended the wait without a turn.

**Fix.** The clock stands still while the answer is in line. An answer whose signal has aborted goes to the front of the line, and still takes its turn.

**Test.** The last two in `blocking-code.test.ts`.

**Cost.** None is known.
