# KO16: a panicking node hung if its log was full

Found by reading, as what [PB1](PB1-PB2-a-node-depended-on-its-logs-reader.md) had left.

**How it showed.** With a full pipe or socket as its standard error, the process never ended.

**Cause.** The runtime writes a panic straight to descriptor 2, with all goroutines stopped.

**Fix.** On Linux the log goes through a copy, and descriptor 2 is the same pipe opened anew, so that it never waits. A socket, as under systemd, cannot be opened anew. A panic then goes only to `crash-output`, and the next start logs it. To do that for pipes too would have hidden panics from containers' logs.

**Tests.** `TestAPanicEndsANodeWhoseLogIsFull`.
