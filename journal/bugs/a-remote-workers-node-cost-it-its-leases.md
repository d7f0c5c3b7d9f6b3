# A node's restart, or its want of memory, counted as a crash of its Python workers

**How it showed.** After a SIGTERM to its node, each run that a Python worker had in a call showed a lost lease, in 4 of 4 restarts. A rolling restart could so make suspects of them. The same happened if a large frame waited about 3 s for memory.

**Cause.** The node treated its own end like that of the link, and told the cluster nothing. And it took its own pause in reading for the silence of the process.

**Fix.** `Stop` dismisses the workers, beside the hand-over of leads. Each stops as a Go worker would with a stop time-out of 1 s, and then hangs up. The SDK needs no change. The process does not know of this stop, so the lease is
given up only once no clearance lies ahead. While a frame waits for memory, which the lobby bounds at 10 s, leases are renewed and the link counts as making progress. Nothing is claimed or opened, and no probation is passed.

| option | verdict, by reading |
|---|---|
| Hurry the worker, as a second cancel does | The run is handed back only when its code returns, and a Python thread cannot be made to. |
| The process gives its old leases up through the next node | It would cover a node that is killed, too. But one link could then end leases that it has not opened, and the protocol would have to carry them. |
| A second connection for pings | Every SDK would need it, and a balancer may lead it to another node. |
| Memory kept for each worker's largest frame | That is 16 MiB apiece. |

**Cost.** A node with such calls stops a second later, or up to 4 s if the cluster does not answer. A process that dies while its frame waits keeps its runs for up to 10 s longer.

**Tests.** `TestARestartOfAPythonWorkersNodeIsNoCrashForItsRuns`, `TestADismissedWorkerKeepsItsLeaseWhileCodeMayBegin`, `TestAProcessThatTheNodeDoesNotReadKeepsItsLeasesAndGainsNothing` and `TestAWorkerIsExcusedForAWhileIfItsFrameWaitsForMemory`.

**What remains.** A node that dies, or that ends the link for want of memory, still leaves the leases to run out.
