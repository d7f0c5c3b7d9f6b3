# SD19: Python changed the keys of a map

Found by an independent test of the SDKs. A UUID in capitals came back in small letters.

**Cause.** A map's keys were compared as a class's fields are, in any case.

**Fix.** [The rule for writing back](../design/writing-back.md). Only a declared field may change its case.

**Test.** `test_no_kind_of_leaf_and_no_key_becomes_another`.
