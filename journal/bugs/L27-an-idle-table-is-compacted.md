# L27: an idle store kept the room of deleted values

Found by an earlier review, as lead 27.

**How it showed.** Every value of a store was deleted, and its blob files kept their size for as long as nothing more was written.

**Cause.** Room comes back by compactions, and only further flushes of the same table brought those about.

**Fix.** A table that has had deletes, and then no flush for one to two minutes, is looked at once. If it has 1 MiB and at least one entry in eight is a tombstone, it is compacted.
The files' own properties give those counts, so no row is read, and the work is in proportion to the deletes. After a restart all tables are looked at. `store/tidy.go` has it.

**Test.** `TestAnIdleStoreFreesTheRoomOfValuesThatWereDeleted`, with and without a restart. It shortens the minute.

**Cost.** Some background work in a quiet table, which takes turns with other compactions. Closing a store waits for the part that is running. That was not timed.

**Relatives.** These were read from the code. A few large values that are deleted among many rows that stay are below the threshold, and so are values that were overwritten.
A blob file in which one value lives on stays whole. Their room still comes back only with later writes.
