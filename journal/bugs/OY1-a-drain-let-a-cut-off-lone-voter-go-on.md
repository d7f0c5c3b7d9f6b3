# OY1: with one of three nodes drained, a cut-off lone voter went on

Suspected from reading [the fix of NX2](NX2-drained-nodes-stopped-the-last-one.md), and shown by an independent test of operations.
The replaced process acknowledged lost writes without end.

**Cause.** A drained node never counted, even while it ran.

**Fix.** Beside one other host, drained nodes count until all of them have been silent while that host answered. The cost is a call to
each in every second. And if the host dies within seconds of their being switched off, lone replicas wait, as in DK1.

**Left.** Three cuts look like faults that must stop nothing, and belong to [CR1](CR1-a-replaced-lone-voter-went-on.md). All other nodes
are drained, and may have been switched off together. Or the node still reaches another, or a machine that refuses its connections,
and the rest may have died.

**Test.** `TestALoneVoterThatIsCutOffFromAHostAndADrainedNodeAcknowledgesNothing` and `TestADrainedNodeCountsUntilItIsSeenToBeOff`.
