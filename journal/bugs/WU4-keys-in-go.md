# WU4: Go respelled the keys of a map

Found by an independent reading of the Go codec. The zip code `01234` of a `map[int]` became `1234`.

**Cause.** Keys were compared only if their type had methods.

**Fix.** [The rule for writing back](../design/writing-back.md) compares every type.

**Test.** `TestTypesWithoutMethodsConvertNothingEither`.
