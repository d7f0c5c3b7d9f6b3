# YY1: the Go SDK accepted more values that can be written and not read

Found by a tester of the fix for [I3](I3-a-marshaler-without-its-unmarshaler.md).

**How it showed.** A step failed with a coded error that had a field with only `MarshalJSON`. The workflow's `errors.As` gave that field as zero, and the run completed on the wrong amount.
`Put` accepted an enum with only `UnmarshalText`, and a map whose key had both JSON methods and only `MarshalText`. Then every `Get` failed.

**Cause.** An error's details were only checked to decode. Nothing looked for an unmarshaler without its marshaler. A map's key was judged by its JSON methods, which are not called for a key.

**Fix.** Details with a lone marshaler must give the same JSON again, apart from the errors within them, which are checked by themselves. Otherwise the run is blocked, as for any error that cannot be recorded.
A value with a lone unmarshaler is read back at the write, and need only decode, since such a method often tidies what it reads. A key is also judged by its text methods.

**Test.** `TestAnErrorIsRecordedOnlyIfItsFieldsComeBack` and `TestAnUnmarshalerWithoutItsMarshalerIsRefusedUnlessItReadsTheValue`.

**Cost.** One more decoding for each write of a type with a lone unmarshaler, and two more encodings for such an error. Neither was timed.

**Relatives.** A lone unmarshaler that accepts what was written and makes another value of it is trusted. TypeScript has no unmarshalers.
