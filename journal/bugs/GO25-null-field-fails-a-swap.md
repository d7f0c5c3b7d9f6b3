# GO25: a new field that was null made swaps with an idempotency key fail

An independent test of the Go SDK found it. Older code got `ErrInvalid` on every key that newer code had written.

**Cause.** The null was carried, so the bytes changed.

**Fix.** A null is not carried.

**Test.** `internal/client/codec/pairs_test.go`.
