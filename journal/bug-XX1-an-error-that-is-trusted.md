# XX1: an error that is trusted can still lose a field

Found by a tester of the fix for [VV1](bug-VV1-an-errors-own-marshaler.md), on real processes. This bug is open.

**How it showed.** A coded error had its own `MarshalJSON`, a cause tagged `json:"-"`, and an amount whose type had no unmarshaler. The workflow read the amount as zero.

**Cause.** That fix exempts such an error from [YY1](bug-YY1-more-methods-without-their-other-half.md)'s comparison altogether. And the exemption is only for the error itself, so such a type within one of its fields still blocks the run.

**What is left to try.** Compare the fields of the error with those of its copy, leaving out the tagged ones. No code was tried.

**Test.** `TestAnErrorWithItsOwnMarshalerIsNotRecordedWithAFieldThatWouldComeBackChanged` is expected to fail.
