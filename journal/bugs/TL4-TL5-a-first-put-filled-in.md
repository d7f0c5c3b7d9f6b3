# TL4, TL5: a first put filled in or stripped empty fields

Found by an independent test of the mended rule for writing back. A 0 got a fallback, an unknown `false` vanished, and a start that was stamped with the present second was no repeat of itself.

**Cause.** Any change of an empty part counted as tidying, and the whole of the type's reading was stored.

**Fix.** Only the tidied texts are put into the value as it was given. A type that changes an empty part can no longer write back its own value, as in TL3.

So in Go, a plain struct under `omitzero` that holds an empty list is stored as `{}`, which its own type refuses to write back. So is a blank text that is trimmed under
`omitempty`. To leave those two out of a first put lost a set (UG1), and [was taken back](a-type-that-sorts-reordered-a-list.md).

TL5 came back by chance with TP7's fix, which tidied only if two readings agreed: a TypeScript schema that trims and stamps had 2 of 10 repeats refused, whenever a millisecond passed
between those. Go now asks that only where it fills in a text. TypeScript was changed to ask it only for a reordered list, and that was taken back (UI2):
a schema that derives a missing field from the untidy text then lost that spelling silently. So TL5 is open in TypeScript, where a refusal is the lesser evil. TSX4's open check has a schema whose clock always moves.

**Test.** `TestAFirstWriteIsOnlyTidied`, `TestAFirstWriteIsTidiedThoughNoTwoReadingsAgree` and `converted.test.ts`.
