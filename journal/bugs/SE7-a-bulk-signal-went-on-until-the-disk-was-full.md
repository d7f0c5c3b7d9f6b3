# SE7: a bulk signal went on until every disk was full

An independent test of the interfaces found it. A signal of 16 KB for 40,000 runs filled three disks, reserves too, and nothing could be read afterwards.

**Cause.** Only its start was judged. Of all due rows, only schedules looked at the disks.

**Fix.** From format 14 on, an entry says [how short of room](../design/full-disks.md) its group is. An action rests while its turns do not bear that, for up to 20 s at a time.
That also covers a cancel with a long reason. All other deadlines keep to a pace, and are held back before the disk is full.

**Tests.** `TestABulkActionWaitsForTheRoomThatItsTurnsNeed`, `TestWithoutAnyRoomTimersWaitAndDeletionsPassThem` and `TestNoWorkFillsANearlyFullDisk`.
