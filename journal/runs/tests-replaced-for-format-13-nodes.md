# The tests that one replica on one node replaced

A second reader, a model, read the diffs, also of the tests of seals, logs and quarantines.

| test | verdict |
|---|---|
| Those that `nodetest` founds in format 12, since they spread lone replicas | Right for the guards. Others had lost format 13. `TestPopsGoOnWhileAPartitionIsDown` is back in 13, on six nodes, and `TestBackupsAtTheSameTimeEachHoldAPrefixOfWhatAClientDid` runs in both shapes. Those of a worker's zones, of access, of room and `TestReshaping` stay in 12. |
| `TestALoneReplicaOutlivesBothOtherNodes` | As strict, though it watches for 15 s: with the rule taken out it fails in 5 s. |
| `TestALogIsRefusedIfTheHeaderOfItsLastWriteHasRotted` | As strict. It spoils the same write, and then the seal too. |
| "a replaced one of two nodes" (a test until format 13), the check NY1 | They demand a shape that the rule ends. Both were expected to fail, and the loss stands before the raise. |
| `TestALoneReplicasQuarantineEndsByItselfAfterWaitsThatDouble` | As strict, but it would pass with no waits. `TestOnlyALoneReplicaIsReopenedSoonAndSeveralTimes` adds them. |
| The stories beside a dead partition, the partial release, leaders by zone, three founders in place of two, the directory that is made anew, the heavy partition, the check EV1 | Only the shape differs. |
| The simulation, `newWorld`, the shared log's power cuts and errors | Nothing is lost. |

**Reproductions that used one replica only to stop a partition** were ported to three replicas, on six to nine nodes. Each ran once on a build from before
its fix, where it showed its bug, and once on format 13, where it held: LD12, LD14, PT24 and PT29 (`9a9f733f`), and RD4 (`c0b31c01`).
