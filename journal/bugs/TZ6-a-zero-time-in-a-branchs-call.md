# TZ6: in a branch, a Go call that asked its Run for the time went on with the year 1

An independent test of OD3's fix listed the uses of `InBranch`. A mistaken `run.Now()` or `run.Rand()` in a step's code blocked the run, but in a
parallel step it no longer panicked, so the code could act on a zero value under the call's key. No release had this.

**Cause.** An arm's step code had moved to a goroutine of its own, which `InBranch` took for one of the workflow's, where a panic would end the process.

**Fix.** `InBranch` is true for a step's code wherever that runs. That also restores the panic of `errors.As` on details that do not fit, and a step
that is asked for after the run has stopped ends the code, as in the main line.

**Test.** `TestAStepsCodeThatUsesItsRunEndsThereInEveryBranch`.
