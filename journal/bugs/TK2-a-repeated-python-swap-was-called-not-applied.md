# TK2: the repeat of a keyed Python swap was called "not applied"

An independent test of TC2's fix wrote the old value back with spaces, and repeated a swap that had applied.

**Cause.** Python refused a third spelling from its own read, before the cluster had been asked about the idempotency key.

**Fix.** It sends the swap, and refuses only once that has met a conflict, as TypeScript does.

**Test.** `test_the_repeat_of_a_keyed_swap_gets_the_first_answer_however_the_old_value_has_come_back`.
