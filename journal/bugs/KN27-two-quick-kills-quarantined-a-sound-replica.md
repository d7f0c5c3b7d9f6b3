# KN27: two quick kills quarantined a sound replica

Found by the check of the promises from outside. The replica stayed closed until an operator came.

**Cause.** A kill from outside leaves the same record as an entry that exhausts memory.

**Fix.** A quarantined replica asks its peers, and opens again if one has applied the entry. A file notes that, so it happens once
for each entry. The cost: a node that an entry kills alone dies twice as often before it closes the replica.

**Left.** A lone replica has nobody to ask. `TestTwoKillsWithinASoundEntryBeginNoQuarantine` still shows that.

**Test.** `TestAQuarantineEndsOnceByItselfIfAPeerHasAppliedTheEntry`.
