# TL4, TL5: a first put filled in or stripped empty fields

Found by an independent test of the mended rule for writing back. A 0 got a fallback, an unknown `false` vanished, and a start that was stamped with the present second was no repeat of itself.

**Cause.** Any change of an empty part counted as tidying, and the whole of the type's reading was stored.

**Fix.** Only the tidied texts are put into the value as it was given. A type that changes an empty part can no longer write back its own value, as in TL3.

That went too far in Go: a plain struct under `omitzero` that held an empty list was stored as `{}`, which its own type then refused to write back. So was a blank text that is trimmed under
`omitempty`. A first put leaves out those two again, and still no zero, `false`, empty text or unknown member (`TestATypeCanWriteBackWhatItHasStored`).

TL5 came back by chance with TP7's fix, which tidied only if two readings agreed: a TypeScript schema that trims and stamps had 2 of 10 repeats refused, whenever a millisecond passed
between those. Items are now tidied by their true pairing, so that check is gone. Go keeps it only where it fills in a text.

**Test.** `TestAFirstWriteIsOnlyTidied` and `converted.test.ts`.
