# KO2: a put stored nothing in a field that was set to its fallback

Found by an earlier review. Code set a field to the value that it was read as, and the old value stayed. A derived field kept its stale value in the same way.

**Cause.** That leaves the same memory as no change, so the stored form was put back.

**Fix.** [The rule for writing back](../design/writing-back.md) refuses the write until `dropping` names the field.

**Test.** `TestAnEditThroughATypeIsThatOfThePlainJSONOrIsRefused`, in all three SDKs, whose edits set the fallback.
