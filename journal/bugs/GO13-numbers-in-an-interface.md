# GO13: some numbers in an interface came back as others

An independent test of the Go SDK found it. The `int64` 1234567890123456800 came back as 1234567890123456768.

**Cause.** The write was judged by its JSON alone, in which that looks like a `float64`.

**Fix.** The writer leaves the floats out, and demands that all other numbers be exact. Two keys of a map with one text are
refused too.

**Test.** `internal/client/codec/pairs_test.go`.
