# CY5: before the raise, two releases of the Go SDK refused each other's keyed push of a text

An independent test of programs for the last release found it, with the text "1234" and a run id. A lead had expected it under a codec, where it did not show.

**Cause.** Such a text is now quoted. The cluster takes both spellings for one only after the raise, and only for records made since then.

**Fix.** Before the raise, a keyed push sends it as the last release did. After a mismatch, the SDK tries the other spelling.

**Cost.** Until the raise, a TypeScript worker reads such a text as a number, as in the last release.

**Test.** `TestAKeyedPushOfATextIsTheSameAsThatOfFormat9BeforeTheRaise`.
