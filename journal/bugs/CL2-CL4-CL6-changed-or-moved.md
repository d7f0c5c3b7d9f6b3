# CL2, CL4, CL6: a changed struct passed for a moved one, and a moved one for a removed one

An independent test of the clients found them. Older code could not change a map's entry that had a newer field, a continued run
dropped such a field if it was zero, and a struct that moved into an embedding one lost it.

**Cause.** The fix of GO2 judged moves by types alone. A continued run ignored what could not be carried.

**Fix.** The value that was read is compared with the one that is written. A struct has moved if a type that can hold it has gained
its data elsewhere. A run passes on nulls too, and is blocked for a zero without a place.

**Limit.** A replacement that shares a value with the old struct, or has no text, has the same bytes as an edit, and so gets the old
one's unknown fields. To refuse it would refuse those edits again.

An unknown field of a struct may also belong to one that it embeds, at the top of a value too. The write is refused if such a struct
with a text has been replaced as a whole, and its data has come from another place or gone to one. A change of single fields passes.

**Test.** `TestAnEmbeddedStructThatMovesIsRefused`, `TestOlderCodeWritesWhatNewerCodeWouldOrIsRefused`, `TestAStructThatMovesIntoAnotherTypeIsRefused` and
`TestTheZerosOfAnInputArePassedOnOrReported`.
