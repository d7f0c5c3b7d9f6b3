# SD12: Python turned numbers and texts into each other

Found by an independent test of the SDKs. An untouched `"01234"` was written back as `1234`, which Go could not read.

**Cause.** Any leaf that looked like a number was compared as one.

**Fix.** [The rule for writing back](../design/writing-back.md). A text and a number are never the same.

**Test.** `test_no_kind_of_leaf_and_no_key_becomes_another`.
