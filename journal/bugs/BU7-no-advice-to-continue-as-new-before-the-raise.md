# BU7: Until the raise, `ShouldContinueAsNew` stays false in a loop that waits, so a program that follows the changelog has its runs fail

Found by a test of the upgrade from outside. A loop that waits was never advised, and failed at a full history.

**Cause.** Format 5 never says that a run is settled.

**Fix.** Such a run is blocked at 0.7 of the limit, and goes on after the raise. TypeScript still has the old rule.

**Test.** Only the outside reproduction shows it so far.
