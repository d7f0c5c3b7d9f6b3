# VV1: an error whose marshaler wrote its message blocked its run

Found by a tester of the fix for [YY1](YY1-more-methods-without-their-other-half.md), on real processes. That fix had caused it.

**How it showed.** A call failed with a coded error that had its cause in a field tagged `json:"-"`, and a `MarshalJSON` that also wrote the message. The run was blocked.

**Cause.** The Go SDK compared the error's JSON with that of the copy which it had read back. The copy had no cause, so its message differed.

**Fix.** An error that has both its own marshaler and a field that is left out on purpose is trusted, as it was before.

**Test.** `TestAnErrorIsRecordedOnlyIfItsFieldsComeBack`.

**Cost.** In such an error, a field that would come back changed was not noticed. That was [XX1](XX1-an-error-that-is-trusted.md), whose fix has replaced this one.
