# KN4: `stream consume` skipped records when its output was a socket

A reading of the journal found it. ksh and Node.js give a command a socket in place of a pipe, and the group then moved past lines that nobody read.

**Cause.** Only a pipe's reader was waited for.

**Fix.** A local socket's is too. A reader that closes empties the socket as well, so the socket's error tells the two apart. With `--limit`, a reader that has not begun within 3 s may be waiting for the exit, and all lines then count: a successor would have to hold the socket, and the reader would never see its end. Nothing here could test macOS. Behind a filter no fix is possible, since a filter that has passed a line on and one that has dropped it read alike.

**Test.** `TestAGroupGoesOnAfterTheLastLineThatLeftASocket`.

**Cost (NX4).** An independent test of this fix found that 30,000 records took Node.js 16 s, against 0.5 s before. With a finer sleep they take 4.2 s on crowded cores. The rest is the wait for each line, which a pipe has too.
