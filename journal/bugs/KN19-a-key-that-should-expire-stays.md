# KN19: In Go, a TTL that comes to 0 makes its key permanent

Found by a test of the Go client from outside. A hold never ended.

**Cause.** On the wire, 0 means never.

**Fix.** `WithTTL(0)` is refused, which breaks programs that pass an unset TTL.

**Test.** `TestATTLThatComesToZeroIsRefused`.
