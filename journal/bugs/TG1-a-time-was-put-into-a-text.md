# TG1: a stored time replaced a text that the code had written

Found by an independent test of the rule for writing back. A sort key in UTC was stored with another field's offset, and a new `Date` as another field's day.

**Cause.** Times go back by value, and the check of the result let another offset pass.

**Fix.** A time goes back only where the type reads it exactly as the code has written it. Elsewhere the code's text stays. In TypeScript, a day goes back only under its own name.

**Test.** `TestAnEditThroughATypeIsThatOfThePlainJSONOrIsRefused`, with the edit `stamp`, and `converted.test.ts` for days.
