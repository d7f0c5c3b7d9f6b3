# TY9: a signal's repeat was refused for the order of its fields

Found by an independent test of the fix of KN2, with a repeat from a database that reorders JSON.

**Cause.** The mark of a payload was a hash of its bytes.

**Fix.** JSON of up to 32 levels is hashed in one spelling (`view/spelling`). At first that left out JSON with leading spaces, or of over 64 KiB.
That bound saved no work, since a command may have many payloads.

**Left.** Under a codec the SDK's digest is of the bytes. Another digest would refuse the repeats of requests that a released SDK has made.
A lone `1.10` has the bytes of a text, which must differ from `1.1`, and `null` reads back as another value than `[]`, so those have no fix.

**Test.** `TestARepeatOfASignalMayOrderItsFieldsOtherwise`.

**In format 13** such a repeat is still refused, but [is told that its first request was carried out](../design/refusals-and-keys.md).
