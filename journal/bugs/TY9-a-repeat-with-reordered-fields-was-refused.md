# TY9: a signal's repeat was refused for the order of its fields

Found by an independent test of the fix of KN2, with a repeat from a database that reorders JSON.

**Cause.** The mark of a payload was a hash of its bytes.

**Fix.** JSON of up to 64 KiB and 32 levels is hashed in one spelling (`view/spelling`).

**Left.** Under a codec the SDK's digest is of the bytes.

**Test.** `TestARepeatOfASignalMayOrderItsFieldsOtherwise`.
