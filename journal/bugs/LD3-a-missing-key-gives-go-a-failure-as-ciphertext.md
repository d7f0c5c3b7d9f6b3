# LD3: A client that lacks a codec's key gets a run's failure as ciphertext, and no `ErrCodec`

Found by a test of the Go client from outside. A client got ciphertext as the reason of a failure.

**Cause.** The message was opened as if only for display.

**Fix.** Go opens it as a replay does, and fails with `ErrCodec`.

**Test.** `TestARequestThatCannotDecodeSaysWhetherItMayHaveApplied`.
