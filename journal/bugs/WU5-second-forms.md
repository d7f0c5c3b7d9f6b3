# WU5: Go turned a text into a number, and a list into a text

Found by an independent reading of the Go codec. A quoted `json.Number` lost its quotes, and a `[]uint8` became base64.

**Cause.** Only types with methods were thought to convert.

**Fix.** [The rule for writing back](../design/writing-back.md) compares every type.

**Test.** `TestTypesWithoutMethodsConvertNothingEither`.
