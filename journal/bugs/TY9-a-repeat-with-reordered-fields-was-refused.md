# TY9: a signal's repeat was refused for the order of its fields

Found by an independent test of the fix of KN2, with a repeat from a database that reorders JSON.

**Cause.** The mark of a payload was a hash of its bytes.

**Fix.** JSON of up to 64 KiB and 32 levels is hashed with sorted fields and without spaces (`signal_mark.go`).

**Left.** Other spellings of numbers and texts still differ, and under a codec the SDK's digest is of the bytes.

**Test.** `TestARepeatOfASignalMayOrderItsFieldsOtherwise`.
