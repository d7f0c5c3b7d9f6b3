# CB3: after a codec was turned on, a true repeat was refused

Found by an independent test of codecs. The refusal advised a new key, under which the write applied twice.

**Cause.** The first request is known by its bytes and the repeat by a keyed digest, so they never match.

**Fix.** If only one of them is encoded, the idempotency key or the update's id decides, provided that the writes are for the same names.
A key that is misused for another payload across that change now passes for a repeat, as a signal's does.

**Left.** A start without a key is still refused, since nobody may get the result of another's input. So is a repeat of a write from before format 10.

**Test.** `TestARepeatIsKnownAfterACodecIsTurnedOn`.
