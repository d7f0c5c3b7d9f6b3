# J2, U4: an epoch of an abandoned history was taken for an ancestor

Found by a tester of the operator's tools, on real processes, and by a second reader of the fix for K6.

**How it showed.** Monday's backup was restored and served for a while, and then Tuesday's. A reader sent its offset with the epoch of the first restore. It was accepted, and skipped three records that it had never seen.

**Cause.** A stream took every lower epoch for one of its own, and did not check a higher one at all. The abandoned history had left this one at an offset that nothing records.

**Fix.** A partition keeps the list of its epochs. A read with any other is refused as `TRUNCATED`, unless it is from the first record kept. The error names that record and the present epoch.
Both SDKs, HTTP and the command line pass the epoch on to this one check. The same holds for a vouch or a recovery that gives up an earlier one.
The highest possible epoch, which no answer has, still asks for whatever has the offset now. The simulator reads so, and checks the records itself.

**Test.** `TestAnOffsetFromAnAbandonedHistorySkipsNoRecord`, with a lower and a higher epoch.

**Cost.** The partition's head gains a number with each restore, recovery or vouch, which is a change within format 3. Such a reader or group reads the whole stream again, even if the same backup was restored twice.
So may a stale read without a session, if it comes with a new epoch to a replica that has yet to learn of it.

**What is left.** An offset that comes without an epoch is still accepted up to the stream's end at its first loss, though it may be from an abandoned history. In that history the reader's next read would have been refused for want of an epoch.
To refuse it here too would refuse every bare offset for ever after a restore. `docs/http.md` says so.
No rule can tell the two apart. A reader that has had that offset since before the first loss sends the same bytes, and for it the answer is right. Only the epoch names a history, and the other reader was given one and has dropped it.
