# CX6: the repeat of Go's keyed request without a payload was refused from Python or TypeScript

An independent test of the clients side by side found it.

**Cause.** Go writes nothing as `{}`, and the others as no bytes. Only a run's input took the two for the same.

**Fix.** A signal does too. For a while every payload did, and a put of the text "{}" then passed for a repeat of one of "" (SX7).
Only an SDK knows that its value is nothing, and no text. So when a keyed put, append or push of nothing is refused as a mismatch, each SDK
now sends it once more in the other spelling. Python's second try found `append_all`'s iterator used up, so that keeps its values now.

The same test led to another refusal. Since RC1, Go quotes a text such as "42" in a push with a run id, which changed the request's digest under a codec.
That digest is now of the unquoted text, as in the last release.

**Test.** `TestAKeyedWriteOfNothingRepeatsOneWithoutBytes`, its twins in `test_keys.py` and `spellings.test.ts`, `TestNoPayloadIsTheSameFromEverySDK` and `TestUnderACodecAKeyedPushRepeatsOneThatDidNotQuoteItsText`.
