# LF3: after a codec was turned on, the repeat of a keyed delete was refused

An independent test of the fix of CB3 found it. The refusal advised a new key, under which the delete applied twice.

**Cause.** An SDK with a codec sends a digest with a delete too. Nothing in it is encoded, so the rule for encoded requests did not apply.

**Fix.** The cluster ignores a delete's digest, and compares the delete itself. That also holds against a record of format 9.

**Test.** `TestADeleteIsTheSameRequestWithACodecAndWithout`.
