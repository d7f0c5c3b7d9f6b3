# TS1: a failed refund in a race within a race was dropped

An independent test of the TypeScript SDK found it. The run completed as if all had been undone.

**Cause.** The inner race threw the error, and the outer one dropped it with all else that a loser throws. `parallel` did the same
for all but its first failing branch, and so did a race without a winner.

**Fix.** Such errors are marked, and each join picks them out of what it drops.

**Test.** `sdk/typescript/test/failed-undo.test.ts`. Its first form, with one offer, passed without the fix: even a lost race has
a winner.
