# PR5: a TypeScript race that waited for its loser's child blocked its run

An independent test of the promises found it. The run was blocked by a `TypeError` of the SDK, and the calls beside the race were made again.

**Cause.** Home now holds a join or a child's start back, and then asks for it again. The SDK sent a step without code only once.

**Fix.** Every step is sent until it has an event or a refusal.

**Test.** `sdk/typescript/test/held-steps.test.ts`.
