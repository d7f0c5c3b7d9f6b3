# TI1: a node that moved back kept its old bound

Found by an independent test of [RW4](RW4-a-refusal-trusts-one-machines-witness.md)'s fix.

**How it showed.** A lone node died twice in an entry, and then applied and acknowledged it on a second machine. Back on the first it was quarantined, and `cluster refuse` undid the transaction without `--force`.

**Cause.** Doubt clears the bound on what was ever applied, but only an open replica can be in doubt. A quarantine begins before that, and there was no peer to know of more lives.

**Fix.** When a death is counted, the witness's mark is compared with the folder's member and incarnation (`replica.LastRanHere`). If they differ, the bound is cleared, so the entry takes six deaths and a refusal needs `--force`.
Forgetting the deaths too would be wrong: a replica in doubt does not renew the mark, so an entry that kills it would never be quarantined.

**Cost.** A start after a death within an entry lists the folder and reads its roster once more.

**Test.** `TestAQuarantineHasNoBoundFromAWitnessOfAnotherLife`.
