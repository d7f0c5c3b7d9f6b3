# TW3: two archives of one address shared their hold

Found by an independent test of backups.

**How it showed.** With `s3://backups/prod` on two servers, the nodes dropped the log that the slower archive lacked, and it had a gap.

**Cause.** The hold's name was the hash of the address, which leaves out the server.

**Fix.** The first head has a random id, which each later one repeats. The hold is the hash of that and the address. The id alone would have joined a store and its copy, which were apart before.

**What is left.** A spare that spells the address otherwise still has the nodes keep a day of log for nobody, within the logs' share. A copy of a store with the same address on another server shares its hold.

**Test.** `TestTwoArchivesOfOneAddressHaveAHoldEach`.
