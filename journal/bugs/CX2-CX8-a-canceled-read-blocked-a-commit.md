# CX2, CX8: a read that was canceled blocked a Python commit's run

An independent test of the SDKs found both. A time-out that struck during a read, or a `PermanentError` in a `TaskGroup` beside a read,
blocked the run as a bug. The step never failed, and nothing was compensated.

**Cause.** A canceled operation was noted as a misuse, which outranks the step's own error.

**Fix.** It is a misuse only if the function then returns, and the cancel was not the worker's own.

**Test.** `test_a_canceled_read_does_not_hide_why_its_commit_has_failed`.
