# TV3: a stand-in with many signals from outboxes could not end

An independent test of the fix of TSX5 found it before a release.

**How it showed.** A child's fork returned with 2,000 signals of 64 KiB unread, or 100,000 small ones. Its end passed the bound on an item's work, and each try held up the partition.

**Cause.** The limits on unread signals do not apply to outboxes, and the end moved every signal to its id in one item.

**Fix.** It moves the oldest, as far as those limits go. The mailbox is then closed with the rest, which are listed as `unread` in batches, and whose keys are free. `succeedBySignal` has the same bound.
That ends the hang and loses nothing unseen. It is not what a run without a fork does, whose next run gets them all, so that stays a known issue.

| not built | why not |
|---|---|
| Move the mailbox whole | It can hold signals for several ids, and each key needs a row of its own to stay a duplicate under the others. |
| Deliver the rest in later entries | A later signal could overtake them unseen. |
| Hold the end back until all have moved | Meanwhile the id is not free, so new signals would be listed, and an ended run would have a mailbox. |
| Refuse them as they arrive | A fork that is only behind would lose signals that it was going to read. |

The whole cure seems to be that signals stay in the mailbox of the id that they were sent to, and the stand-in reads them there.

**Still open.** The end also copies the keys that the fork has read to each run before it. If that one's tape is full, this costs about 19 MiB of work: five did 96 MiB, and a chain of 14 passed the bound.

**Tests.** `TestAStandInEndsHoweverManySignalsAreUnread`. `TestAStandInHandsBackAllSignalsFromOutboxes` and `TestTheEndOfAStandInCostsLittleBehindManyWithFullTapes` are expected to fail.
