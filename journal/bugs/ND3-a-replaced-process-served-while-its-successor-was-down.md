# ND3: a replaced process with lone voters served while its successor was down

Found by an independent test of the fix of CR1. Adds that the woken process acknowledged were lost.

**Cause.** It stopped only while another process answered at its address, and only after its first call there.

**Fix.** A process that has stood still for a second, by either clock, advances no lone voter until another node has found it at
its address. The loop checks that before each `Advance`, so no answer gets out first. That also ends CR1's first second, and its
case without a peer. Peers also remember in which order a node's processes were found there, and tell an earlier one to stop.

**Cost.** After a freeze, lone voters wait for one call, or until some other node is up.

**Left.** A process that is replaced while it is cut off and sees no freeze, and a cluster of one. A lease from the directory would
close the first, but would break the promise that clients are served while the directory is down. A lease from any peer would stop
the survivor of two nodes. Such a process can also write after its disk was copied, which makes the copy an old disk.

**Tests.** `TestALoneVoterThatWasFrozenAcknowledgesNothingUntilItIsFoundAtItsAddress` and
`TestAProcessIsKnownToHaveASuccessorThoughThatIsDown`.
