# PB1, PB2: a node depended on its log's reader

Found by trying bug reports about other systems.

**Cause.** A line was written on its caller's goroutine, which may be a replica's loop, so a full pipe stopped each replica at its next change of leader
while `/livez` said 200 (PB1). And Go ends a program whose standard error is a broken pipe, even if it was started with SIGPIPE ignored. systemd takes that,
and SIGHUP, for a clean end (PB2).

**Fix.** Lines go through a queue of 4,096 lines or 4 MiB. Those that find no room, or that the output refuses, are counted in a metric and in a line once
the queue is empty again. The error that ends a node and the lines of libraries take the same way, or they would hang it instead. The end waits a second.
`keelson node` ignores both signals, so `keelson dev` stops its nodes itself on SIGHUP.

**Rejected.** `Restart=always` would restart a removed node for ever. Making the pipe non-blocking would change it for every process that shares it.

**Left.** The runtime writes a panic straight to standard error. It waits for a full pipe, and lines that were still queued are lost.

**Tests.** `TestANodeServesAndEndsWellWhateverBecomesOfItsLog`, and those of package `logs`.
