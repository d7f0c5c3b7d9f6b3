# `--drop-unconfirmed` dropped what another survivor knew to be committed

Found by reading, and then forced on five whole nodes.

**Cause.** The heir is the survivor with the best log, and it dropped all above its own commit index. A replica forgets its last commit in a restart, so another survivor may know better.

| option | verdict |
|---|---|
| Choose the heir by its commit index. | A recovery that is repeated with another option could name a second heir while the first takes writes. |
| Pass on the highest commit index of survivors with the heir's last term. | It misses a survivor whose log ends in an earlier term. |
| Pass on each survivor's last committed entry, with its term. | Chosen. The heir keeps all up to such an entry if its log has it, so a rival history confirms nothing. |

A survivor of format 5 does not give that term. Its log's last is taken instead, which can miss an entry but never confirms a wrong one.

**Test.** `TestAnHeirDropsNothingThatAnotherSurvivorKnowsToBeCommitted` lost an acknowledged write without the fix.
