# TG1: a stored time replaced a text that the code had written

Found by an independent test of the rule for writing back. A sort key in UTC was stored with another field's offset, and a new `Date` as another field's day.

**Cause.** Times go back by value, and the check of the result let another offset pass.

**Fix.** The write is refused unless the type reads the result exactly as what the code has written. So it is in TypeScript if a day would come under another path. To keep the code's text instead caused TL10.

**Test.** `TestATextThatLooksLikeACutTimeIsRefused`, and `converted.test.ts` for days.
