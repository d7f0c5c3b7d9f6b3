# KN2: a signal with a used key and another payload was dropped

Found by a review of the known issues. Two payments under one key gave "accepted" and "a duplicate", and the second was gone.

**Cause.** Only a hash of the name and the key was kept.

**Fix.** The last five bytes of that hash stand for the payload, or under a codec for its digest. Another payload is refused as
`idempotency_mismatch`. A key from format 9, or a sealed payload without a digest, matches any payload, so no true repeat is refused.

**Test.** `TestASignalsKeyIsRefusedForAnotherPayload`, and the conformance suite's stories of signals and secrets.
