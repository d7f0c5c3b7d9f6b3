# GO28: A run that has failed and canceled its children goes forward again under unchanged code, and completes

Found by a test of the Go worker from outside. A run that had failed and canceled its child went forward and completed.

**Cause.** A replay had to guess what `ShouldContinueAsNew` had answered.

**Fix.** A yes is recorded as a step. A worker of an earlier release blocks such a run until a new one takes it. TypeScript now has the same rule.

**Test.** `TestARunThatFailsAsItContinuesAsNewKeepsTheAdviceAtAReplay`.
