# US7: A Go handler that ends its goroutine takes a place from its consumer for good, and 16 of them stall it silently

Found by trying a bug report about another system. Handlers that ended their goroutines stalled the consumer.

**Cause.** Only a panic within the handler was caught.

**Fix.** A handler gets a goroutine of its own, in which its error is looked at first.

**Test.** `TestAHandlerThatEndsBadlyFailsOnlyItsOwnWork`.
