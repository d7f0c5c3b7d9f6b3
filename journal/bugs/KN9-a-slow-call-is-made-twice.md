# KN9: With default options, a call of over five minutes is begun again beside itself, and its success is dropped

Found by a test of the Go worker from outside. A slow call was made again, and its success dropped.

**Cause.** Nothing took the result of abandoned code.

**Fix.** In part. The worker records it in place of its next attempt. That may have begun, since a slow call looks like one that
hangs, and another worker does not hear of it.

**Test.** `TestACallThatSucceedsAfterItsTimeOutIsRecorded`.
