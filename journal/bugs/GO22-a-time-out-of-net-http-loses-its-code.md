# GO22: A time-out of `net/http` is a `context.DeadlineExceeded` inside its step, and is none after it

Found by a test of the Go SDK from outside. A time-out lost its code in the record.

**Cause.** Links were compared, and their `Is` methods not asked.

**Fix.** They are asked about a context's errors.

**Test.** `TestARecordedFailureMeansWhatItsErrorDid`.
