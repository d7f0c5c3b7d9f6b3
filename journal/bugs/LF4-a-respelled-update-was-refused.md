# LF4: the repeat of an update was refused if its fields had another order

Found by an independent test of repeats. The refusal advised a new id, under which the update would apply twice. A bulk signal had the same fault.

**Cause.** Both compared bytes, where starts and signals compare values.

**Fix.** They compare canonical JSON too. An update from before the raise is still known only by its bytes.

**Test.** `TestARepeatOfAnUpdateOrABulkSignalMayOrderItsFieldsOtherwise`.
