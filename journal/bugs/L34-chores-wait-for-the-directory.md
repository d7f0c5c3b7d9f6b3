# L34: all clean-up waits for the directory

Found by a review, by reading.

## How it showed

A stream had a retention of its own, of one second. With the directory away, its trim was ten minutes overdue after ten minutes. Nothing is lost, but the disk grows until the directory is back.

## Cause

Since the fix of [C2](C2-lifted-retention.md), the agenda of chores runs on a clock that advances only when the directory has confirmed the settings. What the cluster's retentions remove
must wait for that. Old sessions and streams with limits of their own need not, but they are on the same agenda.

## Fix

A second agenda, of local chores, runs on the aging clock. It has the expiry of sessions and the trims of streams with limits of their own, and a leader makes entries for it without asking the directory.
A stream's trim moves there when the stream first gets its own limits, and a stream never goes back to the cluster's default. Such a trim deletes only what readers already could not see.

To run the one agenda on the aging clock would have left it to each chore to wait, and one that did not would delete what a raised retention is meant to keep.

The metric of overdue clean-up now looks for a row that waits. It used to rise while the directory was away even if there was none.

## Test

`TestWithoutTheDirectoryOnlyWhatNoSettingCouldKeepIsDeleted`, `TestAStreamWithItsOwnLimitIsTrimmedWhileTheDirectoryIsAway` and `TestAnIdlePartitionDoesItsLocalChoresWhileTheDirectoryIsAway`.
`TestChoresThatWaitForTheDirectoryCountAsOverdue` guards the metric. The tests of sessions, and the fuzzer of commands, now name the new agenda too.

## Cost

Format: the table `local-chores`, and a field in the head. An entry has one more phase, with a budget of its own. Speed was not measured.

## Relatives

Runs, idempotency keys, the window of watches and streams under the default retention still wait for the directory, so a disk can still fill while it is away.
That cannot be mended: a partition that is cut off cannot tell whether a retention has been raised, and to delete then is [C2](C2-lifted-retention.md).
