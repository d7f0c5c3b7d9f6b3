# GO24: older code erased a field of a type with its own encoding

An independent test of the Go SDK found it. An account in gob was no longer frozen after a transaction.

**Cause.** Only JSON was compared.

**Fix.** A value that comes out shorter than it is stored is refused. This is a guess from lengths: it allows five bytes for gob's
numbering of types, misses a loss that saves no bytes, and refuses a binary form that has become shorter on purpose until the
handle has `Dropping("")`.

**Test.** `internal/client/codec/pairs_test.go`.
