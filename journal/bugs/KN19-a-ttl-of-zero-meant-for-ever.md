# KN19: in Go, a TTL that came to 0 made its key permanent

An independent test of the Go client found it. A hold was rewritten in its last second, with the time that was left in whole seconds, and never ended.

**Cause.** A handle could not tell a TTL of 0 from none.

**Fix.** Its writes now fail as `invalid`, as in the other SDKs. This breaks programs that pass 0 for no expiry, which the last release allowed: they must leave `WithTTL` out. To expire the key at once would have cost those programs their data. A put through a handle without a TTL still makes its key permanent, since a put says all that the key is to be.

**Test.** `TestATTLThatComesToZeroIsRefusedAndTheKeyStillExpires`.
