# CB3: after a codec was turned on, a true repeat was refused

Found by an independent test of codecs. The refusal advised a new key, under which the write applied twice.

**Cause.** The first request is known by its bytes and the repeat by a keyed digest, so they never match.

**Fix.** If only one of them is encoded, the idempotency key or the update's id decides, provided that the writes are for the same names.
A key that is misused for another payload across that change now passes for a repeat, as a signal's does.

**Left.** Nobody may get the result of another's input, so for a start without a key only a holder of the codec can decide. Go's `Start` reads the
stored input after a refusal, and compares (`TestAStartIsKnownAsARepeatByAClientWithANewCodec`).
So do Python's and TypeScript's, with tests of the same name. Other starts are still refused.
So is a repeat of a write from format 9, whose record has only a hash.

**Test.** `TestARepeatIsKnownAfterACodecIsTurnedOn`.

**In format 13** such a repeat is still refused, but [is told that its first request was carried out](../design/refusals-and-keys.md).
