# GO4: Go stored values that it could never read back

An independent test of the Go SDK found it. A struct that embeds a pointer to an unexported one was accepted, and every `Get`
failed.

**Cause.** Only types that were predicted to lose something were read back.

**Fix.** Every value without a plain shape is read back, which costs a decoding.

**Test.** `internal/client/codec/pairs_test.go`.
