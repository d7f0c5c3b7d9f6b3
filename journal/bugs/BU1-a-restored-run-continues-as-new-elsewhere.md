# BU1: A restored run continues as new one turn later, so it charges again under a new key, and later calls get each other's keys

Found by a test of restores from outside. After a restore, a loop charged an invoice again under a new key.

**Cause.** The advice to continue as new depended on whether a holder had been lost, which a restore changes.

**Fix.** Workers open every call before its code, and say so in their claims. Their loss then leaves no run unsettled. That costs
one more commit for each call, and about 1 KB of allocations. Opening calls only in long histories was cheaper, but left renamed
calls unnoticed. A run that a worker of an earlier release held at the backup still has the bug. TypeScript still has the old
rule.

**Test.** `TestARunTakesTheSameStepsUnderTheSameKeysFromEachPrefixOfItsHistory`.
