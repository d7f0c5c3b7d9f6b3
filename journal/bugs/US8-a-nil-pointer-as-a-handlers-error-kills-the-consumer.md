# US8: A Go handler that returns a nil pointer as its error kills the consumer's process, and makes sound jobs dead letters

Found by trying a bug report about another system. A nil pointer as an error killed the process.

**Cause.** Only a panic within the handler was caught.

**Fix.** A handler gets a goroutine of its own, in which its error is looked at first.

**Test.** `TestAHandlerThatEndsBadlyFailsOnlyItsOwnWork`.
