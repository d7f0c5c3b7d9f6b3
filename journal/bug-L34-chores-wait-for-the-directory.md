# L34: all clean-up waits for the directory

Found by a review, by reading. This bug is open.

## How it showed

A stream had a retention of its own, of one second. With the directory away, its trim was ten minutes overdue after ten minutes. Nothing is lost, but the disk grows until the directory is back.

## Cause

Since the fix of [C2](bug-C2-lifted-retention.md), the agenda of chores runs on a clock that advances only when the directory has confirmed the settings. What the cluster's retentions remove
must wait for that. Old sessions and streams with limits of their own need not, but they are on the same agenda.

## What was considered

To run the one agenda on the aging clock would leave it to each chore to wait, and one that did not would delete what a raised retention is meant to keep. A partition that waits would also make entries for nothing.
A second agenda avoids both, but needs a table, a field in the head, and a move of a stream's chore whenever its retention changes hands. No code was tried.

## Test

`TestAStreamWithItsOwnLimitIsTrimmedWhileTheDirectoryIsAway` is expected to fail.
