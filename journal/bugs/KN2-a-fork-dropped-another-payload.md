# KN2 in a fork: a signal with a copied key and another payload was dropped as a duplicate

Found by `TestRandomRuns`, when another change moved its seeds.

**Cause.** A fork took over the keys of the signals that it copied, without the marks of their payloads.

**Fix.** It takes its source's marks, or else makes them from the history.

**Test.** `TestAForkRefusesACopiedKeyWithAnotherPayload`.
