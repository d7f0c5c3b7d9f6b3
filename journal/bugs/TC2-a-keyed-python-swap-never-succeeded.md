# TC2: a keyed Python swap of what Go had written never succeeded

A test of the clients and connectors got `idempotency_mismatch` under each new key, for a value with an `&`. A true conflict got that code too.

**Cause.** After a conflict, Python sent Go's bytes under the same key, where the conflict was already recorded.

**Fix.** A keyed swap by value reads the key first, and has one try. It uses Go's bytes if those are stored, and refuses any third spelling, as TypeScript does,
since a repeat could not find that again. That costs one read. Go compares the very bytes under a key, as its page says, and is unchanged.

**Test.** `test_a_keyed_swap_of_what_go_has_written_applies_once_and_a_conflict_stays_one`.
