# CY2: one extra field in a first input let older code erase newer data in every later generation

An independent test of [the fix of GO6](GO6-GO14-in-typescript-and-python.md) found it. After a rollback, a cart lost its discounts.

**Cause.** An input with fields that had been passed on got no version. So no code was checked against it, and the next input got none either.

**Fix.** The run keeps the version, and tells it to older code (`version.go`). That code is then also blocked for a field that was only passed on.

**Left.** Code with the same version treats such an input as a first one, and so can drop what is left of GO6.

**Test.** `TestOnlyOlderCodeIsToldWhoMadeAnInputWithFieldsThatWerePassedOn`.
