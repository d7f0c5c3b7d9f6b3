# UB3, UC1: surplus watches ended as truncated

Two independent tests, of the core and of the clients, gave one TypeScript client more watches than its node admits. A watch window later, quiet ones failed as `truncated`, with no fault.

**Cause.** A quiet watch stays in the window only because an empty answer moves its position. [A surplus one](TMM4-TMM5-surplus-waits-were-never-served.md) was refused, and so never heard a position.

**Fix.** A replica notes the present position once in each `UntoldMs`. A surplus watch from before that is answered, and any other is refused as before. To answer each one whose position has moved would have let them spin, since only refusals are delayed.

**Test.** `TestASurplusWatchIsToldItsPositionNowAndThen`.
