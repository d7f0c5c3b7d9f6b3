# KN4: `stream consume` skipped records when its output was a socket

A reading of the journal found it. ksh and Node.js give a command a socket in place of a pipe, and the group then moved past lines that nobody read.

**Cause.** Only a pipe's reader was waited for.

**Fix.** A local socket's is too. A reader that closes empties the socket as well, so the socket's error tells the two apart.

With `--limit`, a reader that has not begun within 3 s may be waiting for the exit, so [a successor](a-pipe-that-is-never-read.md) holds the socket until it is empty. A wrong guess had ruled that out: that the reader would then never see the end. It does, since the successor goes once all is read.
A write that waits for room takes the socket's error. So lines count as unread after a failed write, and if the reader of a socket that was full has gone.
Two commands before the first read now meet [KN37](KN37-a-second-consume-hung.md), as with a pipe.

**Left.** Another process that reads from the command's end of the socket takes that error too. Nothing here could test macOS. Behind a filter no fix is possible, since a filter that has passed a line on and one that has dropped it read alike.

**Test.** "a group goes on after the last line that left a socket" (a test until format 13), "a late reader of a socket skips no record" (a test until format 13) and the two beside it. "a group goes on after the last line that left a filter" (a test until format 13) is expected to fail.

**Cost (NX4).** An independent test of this fix found that 30,000 records took Node.js 16 s, against 0.5 s before. With a finer sleep they take 4.2 s on crowded cores. The rest is the wait for each line, which a pipe has too. `make open-checks` shows it, with 3.7 s against 0.18 s in one run.

**Replaced** in format 13 by a rule, with its code, tests and checks: [a pipe is no acknowledgment](../design/consume-into-a-pipe.md).
