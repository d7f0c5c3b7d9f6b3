# PM1: a burst of connections took all of a node's open files

An independent test of every promise connected 4,000 clients to a paused node that could open 1,024 files. When the node went on, its
flushes failed, and replicas stopped and opened again. Format 9 ran out of files too.

**Cause.** The node accepted connections without waiting for those that it had evicted to be closed.

**Fix.** `Accept` waits until the lobby is within its budget, and the evicted connections are closed.

**Test.** `TestABurstOfConnectionsIsNotAcceptedFasterThanOthersAreClosed`.
