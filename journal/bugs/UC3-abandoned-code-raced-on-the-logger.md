# UC3: abandoned code that logged had a data race in the Go SDK

An independent test of the clients found it with a fuzzer of branches under the race detector.

**Cause.** A run's logger asks its branch whether that is replaying. Since a branch goes on beside its abandoned code, both read and wrote its place.

**Fix.** Nothing is replayed once a step of the run has gone live. The logger asks an atomic flag for that first.

**Test.** `TestAbandonedCodeMayLogWhileItsBranchGoesOn`, under `make race`.
