# US22: a `Rest` within a type's own JSON stored its fields under "Rest"

Found by an independent test of a deploy. An address was moved into a generic optional type, and newer code found no zip.

**Cause.** `encoding/json` takes a `Rest` for an ordinary field.

**Fix.** A write is refused if that has happened to a `Rest` that holds something. Refusing the type would have stopped programs that lose nothing.

**Test.** `TestARestIsNotStoredUnderItsOwnName`.
