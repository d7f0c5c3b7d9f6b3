# W5: after a recovery from a deposed leader, a reader skipped records

Found by the check of the promises from outside, on real processes.

**How it showed.** A leader logged an append that it could not commit. The majority put another record at that offset, which a reader read, and was then lost. The old leader became the heir,
and its record came back. The reader went on with its offset and its epoch, never saw that record, and got no error.

**Cause.** The old epoch ended where the stream did after the heir had applied its unconfirmed entries. A later leader may have replaced those.

**Fix.** The heir still applies them, since they may have been acknowledged. But it notes in memory where they append, and its leap gives those records to the new epoch.
A reader of an earlier epoch that has passed the first of them is sent back to it. Until the leap the state is what any replica would make of those entries, so digests and splits are as before. Raft is unchanged.

One heir is trusted: a follower in a group of up to three. What it has from its leader is on two disks, which is a majority, and its last entry is of that leader's term. So no later leader can lack it.
A leader that has stayed up knows exactly what it has committed, so its readers are disturbed only if a later leader has served them.

**Test.** `TestAReaderSkipsNoRecordThatADeposedLeaderBringsBack` has whole nodes, and `TestAnEpochEndsBeforeTheFirstRecordOfADoubtedEntry` the views. The mutant is `heir-doubts-no-entry`.

The two tests of [K6](bug-K6-a-group-skips-records-after-a-recovery.md) killed the future heir right after the last record that they expect to be kept. If it was the leader, its disk was then that of this bug, since a commit index is written only with the next entry.
Each now makes one more write to the partition before the kill. What they assert is unchanged.

**Cost.** No format changes. Even if a recovery loses nothing, readers can be sent back over the records of the heir's unconfirmed entries: a group handles them again, and a `Follow` fails as truncated.
That takes an heir that led and has restarted, one that has heard of a later term than its last entry's, or a group of more than three.

## What is left

This is W5b in the README's known issues. `TestADeposedLeadersEntriesAreNotTakenForThoseThatReplacedThem` shows the first two. The options below were worked through against the code and its tests, and none was built.

- **A vouch** for a deposed leader's disk still lets a reader skip. Each entry could say how far its leader had applied, and a vouch could end the old epoch there. But a leader's last entries look the same on its disk whether or not they were committed.
  So a vouch under load that loses nothing would fail its followers, which `internal/lab/trials` rightly forbids. Only the reader knows which leader it has heard. The fix left to try is an epoch that names the term, as Kafka's does.
- **Versions and job numbers** that the unconfirmed entries give out may have been given by the lost majority too, and a watch from such a position misses their changes. To drop the entries loses acknowledged writes. To leap before them changes
  numbers that may have been acknowledged, and so the outcome of later conditions. The fix left to try is a leap of the counter at every new term, by more than a deposed leader's entries can use. It must not take the counter past the time, on which restores and vouches rely.
- **A recovery** still lets a reader skip in three narrow cases, which were read from the code. The heir followed a leader that died before it had written an entry which it had sent, and that later helped to replace it.
  The heir crashes between a flush of unconfirmed entries and its leap. Or those entries include a split, and the stream is in the new half.
