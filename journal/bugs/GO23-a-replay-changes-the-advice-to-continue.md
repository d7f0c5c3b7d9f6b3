# GO23: `ShouldContinueAsNew` changes its answer at a replay, so unchanged code blocks its run for good in the middle of a refund

Found by a test of the Go worker from outside. Unchanged code was blocked in the middle of a refund.

**Cause.** A replay had to guess what `ShouldContinueAsNew` had answered.

**Fix.** A yes is recorded as a step. A worker of an earlier release blocks such a run until a new one takes it. TypeScript now has the same rule.

**Test.** `TestARunThatFailsAsItContinuesAsNewKeepsTheAdviceAtAReplay`.
