# An outage during a blocking call cost a TypeScript worker its lease

An independent test of the TypeScript SDK gave the lead. With the node away for 6.5 s, the lease was lost in three of three tries. At 3.5 s it was not.

**Cause.** The renewing thread gave a lease up after 3 s without a grant, though the cluster does not count an outage against it.

**Fix.** It goes on until a renewal is refused. It still gives up a group member's lease, since a late sync would join anew.

**Test.** `TestACallThatBlocksKeepsItsLeaseThroughAnOutage`.
