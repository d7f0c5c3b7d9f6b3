# XX1: an error that is trusted can still lose a field

Found by a tester of the fix for [VV1](VV1-an-errors-own-marshaler.md), on real processes.

**How it showed.** A coded error had its own `MarshalJSON`, a cause tagged `json:"-"`, and an amount whose type had no unmarshaler. The workflow read the amount as zero.

**Cause.** That fix exempted such an error from [YY1](YY1-more-methods-without-their-other-half.md)'s comparison altogether. And the exemption was only for the error itself, so such a type within one of its fields still blocked the run.

**Fix.** The exemption is gone. An error is recorded if its copy gives the same JSON, or else if the copy has the same fields, at any depth, apart from those tagged `json:"-"`. A part with JSON of its own, such as a time, may match in either way.

**Test.** `TestAnErrorIsRecordedOnlyIfItsFieldsComeBack`, a table that has taken in the tests of YY1, VV1 and this bug. Nine of its rows fail without the fix.

**Cost.** One walk over the error when the JSON differs, which was not timed. An error whose marshaler writes a message from an untagged field that it does not keep now blocks its run, even if another field is tagged.
