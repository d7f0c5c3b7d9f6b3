# I3: the Go SDK accepted a type that can be written and not read

Found by a second reader of the fix for F6.

**How it showed.** `Put` succeeded. Then every `Get` failed for an enum with only `MarshalText`, and gave zero for a struct with only `MarshalJSON`. A named `[]byte` or a `[][]byte` in an `any` came back as base64.

**Cause.** A value was read back at the write only if its type had an interface or an unexported field, and a type with JSON of its own was trusted. The check for bytes knew only `[]byte` itself.

**Fix.** If a type has a marshaler without the matching unmarshaler anywhere in it, its value is read back, and refused unless that gives the same JSON again. So a marshaler that only adds a computed field is still accepted.
Bytes in an interface are found by their kind, and through lists, maps and pointers.

**Test.** `TestAMarshalerWithoutItsUnmarshalerIsRefusedUnlessTheValueComesBack`.

**Cost.** One more decoding and encoding for each write of such a type, which was not timed. Such a marshaler must give the same JSON each time.

**Relatives.** A marshaler that leaves out a field on purpose is still trusted, and so is a pair of methods that do not agree. [YY1](YY1-more-methods-without-their-other-half.md) has three more cases.
