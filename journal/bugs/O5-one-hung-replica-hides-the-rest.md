# O5: one hung replica made a node's other replicas look stopped

Found by the review of the whole system at `83aab9c`.

**How it showed.** Every replica with a higher partition id had the role `stopped`, and the controller acted on that.

**Cause.** The status asked the replicas one after the other, under one time-out.

**Fix.** It asks them side by side.

**Test.** `TestAReplicaThatHangsDoesNotMakeItsNodesOtherReplicasLookStopped` in `internal/node`.

**Cost.** A goroutine for each replica while a status is taken.

**Relatives.** The metrics already asked side by side.

**Review.** A second reader ran the test in `internal/node` four times on crowded cores, and it passed. No other variant was tried.
