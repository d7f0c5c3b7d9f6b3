# W5: after a recovery from a deposed leader, a reader skipped records

Found by the check of the promises from outside, on real processes. A part of it [is left](#what-is-left).

**How it showed.** A leader logged an append that it could not commit. The majority put another record at that offset, which a reader read, and was then lost. The old leader became the heir,
and its record came back. The reader went on with its offset and its epoch, never saw that record, and got no error. In the same way two jobs had one id.

**Cause.** The heir applies its unconfirmed entries, since they may have been acknowledged. A later leader may have replaced them, and nothing told the offsets and numbers of the two apart.

**A fix that was undone.** In `457e723` the heir gave the records of its unconfirmed entries to the new epoch. But a leader that has restarted cannot tell committed last entries from replaced ones.
So a recovery that lost nothing sent readers back too, and stopped a group for good if retention had removed those records. The two fault tests of [K6](K6-a-group-skips-records-after-a-recovery.md) rightly forbid that, and are unchanged.

## The argument

A leader proposes nothing until its first entry is committed. So if the heir's last proposal is of term *t*, all of its proposals of earlier terms are committed. The lost history has some first ones of term *t* too,
and after those only entries of later terms. The two part within the heir's *tail*: the entries that its leader had in flight, of which there are about 16 at most. Raft is unchanged.

**Records.** Only the reader knows which leader it has heard. So answers now have a *provenance* beside the epoch, and reads and saved positions send it back. It is opaque to clients, and holds three numbers from the stream's head:
the term of the last append, the offset at which that term's records begin, and the term of the append before those. A recovery or a vouch notes *t* for the epoch that it ends. For a reader of that epoch:

| its provenance has | so the histories part | and it is sent back, if it is beyond |
|---|---|---|
| no term above *t* | not before the heir's end | the end of the epoch, as before |
| one term above *t* | where that term's records begin | that offset |
| two terms above *t* | somewhere in the tail, if at all | the first record that may be of the tail |

For the last row, each entry says up to which log time its leader had applied, and the loss notes the last such time. Records have their times, so a search finds the offset.
A reader is never sent back to a record that retention has removed: what a deposed leader brings back was never acknowledged, so nobody misses it.
A recovery that has lost no record of a stream sends none of its readers back, since none has seen a later term there. Terms are compared only within one epoch, as a restore begins them anew. The new half of a split goes on from its parent's term.

The epoch itself could not name the term. Programs may take a change of epoch for a loss, or know a record by its epoch and offset. And the term alone does not say where to go back to.

**Numbers.** A term's first entry adds ten million to the counter for each term since the last entry's. That is more than a tail gives out, so the heir's numbers stay below all those of later leaders.
A watch with a position from a later leader then lies in the range that the loss leaps over, and is refused. The step stops at the [mark](ZZ1-a-disk-from-before-a-recovery.md) of the entry's log time, so any later leap or restore passes it.

**Test.** `TestADeposedLeadersEntriesAreNotTakenForThoseThatReplacedThem` has records, versions and watches, after a recovery and after a vouch. `TestReadersSkipNoRecordThatADeposedLeaderBringsBack` has real processes, with groups in both SDKs and the command line.
`TestAReaderIsNotSentBackOverRecordsThatWereKept` and `TestElectionsTakeTheCounterPastNoLaterLeap` guard the other side. The mutants are `reader-names-no-leader` and `terms-share-numbers`.

**Cost.** The format changes: there are new fields in entries, positions, and the rows of streams, groups and the partition's head, and an entry that begins a term gives other numbers. Versions, tokens and job numbers jump at each election, and at each restart of a lone node.
A reader that has seen two later leaders' records may get the heir's last few again, even if they were committed. Soon after a leap or a restore, elections can bring the counter up to its mark, so the next one has less room for a slow clock.

## An offset without its provenance

Such a reader could still skip a deposed leader's records. We had argued that no rule can help, since the heir's disk and the request are the same as when the record was committed, and the tests of K6 forbade sending it back then.
But a test is no promise, and `truncated` is a refusal, which is right in both stories.

**Fix.** A missing provenance counts as the table's last row, so the reader goes back to the first record that may be of the tail. So does one with no epoch either.
A stale read gives no provenance to a reader that came without one, or FF1 would return. The frozen views of format 5 keep the old rule until the format is raised.

**Test.** `TestAnOffsetWithoutItsProvenanceSkipsNoRecordOfADeposedLeader` is an ordinary test now, and `TestAStaleReaderSkipsNoRecordBeforeAVouchHasEndedTheEpoch` has readers without a provenance.
Two tests of K6 got later entries that confirm their kept records, and demand the same as before.

**Cost.** Such a reader gets the last few records again, even if nothing was lost. One opaque position in place of offset, epoch and provenance would have left no way to drop a part, but would break the names that programs use.

## What is left

- **Numbers,** by reading, are not kept apart if a partition's very first entry was in the tail, or if a tail gives out more than the step. Where the mark leaves no room, that is [only 250,000](W5b-no-step-beyond-the-mark.md).
