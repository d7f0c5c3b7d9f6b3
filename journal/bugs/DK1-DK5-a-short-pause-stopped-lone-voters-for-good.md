# DK1, DK5: a short pause stopped lone voters for good

Found by an independent test of the fix of ND3, which had caused it.

**Cause.** Only a call through another node ended the wait. With the other of two nodes dead there was none (DK1), and over slow
secured links its fixed 2 s were too short (DK5).

**Fix.** Each call that fails gets twice the time, up to 16 s. If the other machines refuse connections, the process is not cut
off, and calls its address itself. The wait is now logged.

**Later.** One of two nodes also calls its address itself if the other is silent, and one refused connection is enough. That call
can be wrong on a machine that resolves its own name. Only a node of three or more that hears nothing at all still waits. It is a
minority, and [now waits without a pause too](CR1-a-replaced-lone-voter-went-on.md#a-process-that-is-cut-off).

**Test.** `TestALoneVoterThatWasFrozenGoesOnWhereNothingHasReplacedIt`.

`TestALoneReplicaOutlivesBothOtherNodes` shows what is left, and is expected to fail.

**Ended in format 13,** where [one replica means one node](../design/one-replica-one-node.md). The test named above now passes.
