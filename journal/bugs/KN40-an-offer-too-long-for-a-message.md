# KN40: a very large partition could not be rebuilt

Known by arithmetic: an offer lists every file of a snapshot, and from about 3 TB on it would pass the 16 MiB that a message may have.

**Fix.** A list of over 262,144 files comes in pages, which the receiver asks for one by one. The last release drops such an offer, since it has no files. No partition of that size was tried.

**What is left.** A transfer goes on under a new leader, contrary to the report. It begins anew if its sender dies, since another replica has other files.

**Tests.** `TestASnapshotWithMoreFilesThanFitInAMessageComesInPages`, with a limit of eight files, and `TestATransferGoesOnUnderANewLeader`.
