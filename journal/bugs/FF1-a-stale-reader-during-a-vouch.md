# FF1: during a vouch, a stale reader skipped a deposed leader's record

Found by a tester of the fix for W5, on real processes.

**How it showed.** A reader had seen a record of a majority that was then lost. It went on with stale reads, and with its provenance, while an operator vouched for the deposed leader's disk. It never got the record that came back at that offset, nor an error.

**Cause.** The deposed leader's last entries are applied a round before the entry that ends their epoch. A stale read does not wait for that one. It was answered from the old epoch, and its provenance was replaced.

**Fix.** A replica that has yet to reach the term in a stale reader's provenance gives it no records, and hands that provenance back, as it does for an offset beyond its end.

**Test.** `TestAStaleReaderSkipsNoRecordBeforeAVouchHasEndedTheEpoch`.

**Cost.** A follower that is a term behind a reader gives it nothing until it has caught up, though it may have some of the records.
