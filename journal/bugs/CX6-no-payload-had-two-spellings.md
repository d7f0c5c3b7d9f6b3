# CX6: the repeat of Go's keyed request without a payload was refused from Python or TypeScript

An independent test of the clients side by side found it.

**Cause.** Go writes nothing as `{}`, and the others as no bytes. Only a run's input took the two for the same.

**Fix.** A signal does too. For a while every payload did, and a put of the text "{}" then passed for a repeat of one of "" (SX7).
So keyed puts, appends and pushes of nothing still differ between the SDKs, as in the last release. Their leading spaces count too.

The same test led to another refusal. Since RC1, Go quotes a text such as "42" in a push with a run id, which changed the request's digest under a codec.
That digest is now of the unquoted text, as in the last release.

**Test.** `TestNoPayloadIsTheSameFromEverySDK` and `TestUnderACodecAKeyedPushRepeatsOneThatDidNotQuoteItsText`.
