# W5: after a recovery from a deposed leader, a reader skipped records

Found by the check of the promises from outside, on real processes. This bug is open.

**How it showed.** A leader logged an append that it could not commit. The majority put another record at that offset, which a reader read, and was then lost. The old leader became the heir,
and its record came back. The reader went on with its offset and its epoch, never saw that record, and got no error.

**Cause.** The old epoch ended where the stream did after the heir had applied its unconfirmed entries. A later leader may have replaced those.

**A fix that was undone.** In `457e723` the heir gave the records of its unconfirmed entries to the new epoch, unless it was a follower in a group of up to three. The case that first showed the bug then held.
But a leader that has restarted cannot tell committed last entries from replaced ones. So a recovery that lost nothing sent readers back too, and stopped a group for good if retention had removed those records, as a tester found.
The two fault tests of [K6](bug-K6-a-group-skips-records-after-a-recovery.md) passed only with one more write in their workload. They were right as they stood, so the fix was taken out, and they are as before.

## What is left

`TestADeposedLeadersEntriesAreNotTakenForThoseThatReplacedThem` is expected to fail. The options below were worked through against the code and its tests, and none was built.

- **Records**, after a recovery or a vouch. Each entry could say how far its leader had applied, and a vouch could end the old epoch there. But a leader's last entries look the same on its disk whether or not they were committed.
  So a vouch under load that loses nothing would fail its followers, which `internal/lab/trials` rightly forbids. Only the reader knows which leader it has heard. The fix left to try is an epoch that names the term, as Kafka's does.
- **Versions and job numbers** that the unconfirmed entries give out may have been given by the lost majority too, and a watch from such a position misses their changes. To drop the entries loses acknowledged writes. To leap before them changes
  numbers that may have been acknowledged, and so the outcome of later conditions. The fix left to try is a leap of the counter at every new term, by more than a deposed leader's entries can use. It must not take the counter past the time, on which restores and vouches rely.
