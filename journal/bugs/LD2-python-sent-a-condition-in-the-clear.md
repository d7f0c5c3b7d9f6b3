# LD2: Python sent an outbox's `if_value` in the clear

Found by an independent test of the Python SDK. The node refused the condition, but only after it had been sent without the payload codec.

**Fix.** The SDK refuses it before it sends anything.

**Test.** `test_the_old_value_of_a_put_through_the_outbox_never_leaves_the_process`.
