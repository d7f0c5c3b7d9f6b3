# TP5: the advice after a keyed swap's refusal failed

**Found by** an independent test of TK2's fix.

**It showed** in Python. A keyed swap by value was refused for the stored spelling, with the advice to swap by version. That got `idempotency_mismatch`. TypeScript did the same.

**Cause.** The SDK must send the swap to learn whether it is a repeat (TK2), and [a key stores any refusal](../design/refusals-and-keys.md). The error did not say so.

**Fix.** The error says that the key keeps the refusal, and to take a new one. That is safe here, since the recorded conflict shows that the swap has not applied and never will under the old key.

The key is still used up, as by any conflict. No request asks about a key without binding it. To send the stored bytes under a `request_digest` would let the swap apply,
but each repeat would need a third form, no other SDK would know it, and a swap that would erase a field would still have to ask. That was not built.

**Tests.** `test_a_keyed_swap_that_is_refused_for_its_spelling_gives_advice_that_works` and `spellings.test.ts` follow the advice. They replace the find's check, which
always sent the old key again, though its report took this error for a right result. A second reader has confirmed that.
