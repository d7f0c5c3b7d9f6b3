# GO27: older code erased the last elements of a list that decodes itself

An independent test of the Go SDK found it. A wallet lost the bank account at the end of its list.

**Cause.** Elements were compared only up to the shorter length.

**Fix.** A list that comes back with fewer elements than it had distinct ones is refused.

**Test.** `internal/client/codec/pairs_test.go`.
