# TL7, TL8, TL10: an untouched value was respelled

Found by an independent test of the mended rule for writing back. Python put a `T` into Go's `time.DateTime`, a keyed swap made `120.00` of `120`, and TypeScript gave a day to another field and took a time's offset.

**Cause.** The fixes of TG1 and TG3 let more spellings pass, and mended a misread time by its path, which a list's items share.

**Fix.** All of these are refused.

**Test.** `test_a_time_in_another_layout_is_refused`, `TestAKeyedSwapGivesNoWholeNumberAPoint`, `TestATextThatLooksLikeACutTimeIsRefused` and `converted.test.ts`.
