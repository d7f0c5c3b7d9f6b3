# UG2: digits kept a Go put from being tidied

**Found by** an independent test of [a fix that was taken back](a-type-that-sorts-reordered-a-list.md), which had made it worse.

**It showed**, without that fix, in a unit test of a type that trims a text and has an `any` field. Beside a UUID with "3e" in it, or an id of 16 digits, the text was stored untrimmed, and the type could not write it back.

**Cause.** `Settled` gave up on all that looked like a number which an `any` might round. It had needed that while it stored the type's whole reading.

**Fix.** The guard is gone. Only texts are replaced, and a number that the type would round is a loss that already stops the tidying.

**Test.** `TestAFirstWriteIsTidiedWhateverDigitsAreBesideIt`.
