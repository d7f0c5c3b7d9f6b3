# GO9: A call whose code has run fails with `ErrRefused`, which says that it has not

Found by a test of the Go worker from outside. A call that had run matched `ErrRefused`.

**Cause.** It passed on another run's code.

**Fix.** That code is taken off a step's own failure. A run's failure still passes it on.

**Test.** `TestARecordedFailureMeansWhatItsErrorDid`.
