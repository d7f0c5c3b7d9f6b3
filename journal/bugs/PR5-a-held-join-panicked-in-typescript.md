# PR5: a TypeScript race that waited for its loser's child blocked its run

An independent test of the promises found it. The run was blocked by a `TypeError` of the SDK, and the calls beside the race were made again.

**Cause.** Home now holds a join or a child's start back, and then asks for it again. The SDK sent a step without code only once.

**Fix.** Every step is sent until it has an event or a refusal.

The released SDK cannot be mended. So for an older worker, home records the join itself, and lets the run go at a held start, as
format 9 did. To let it go at a join too would have cut off the calls beside the race.

**Tests.** `sdk/typescript/test/held-steps.test.ts`, `TestAnOlderWorkerIsNeverAskedToRepeatAJoinOrAStart`.
