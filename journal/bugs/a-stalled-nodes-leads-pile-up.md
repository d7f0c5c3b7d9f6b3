# KO20: leads piled up on one node

The benchmark on six machines found it, at `02c58898f` and 81,000 steps a second. One node's disk stalled for 12 s, and all six of its leads went to a peer that had three. That peer led all nine for over 130 s,
beside two at half load. The median time to reserve went from 28 ms to between 150 and 240. After a power cut, too, the first node to have applied its logs won nine elections of nine.

**Causes.** A hand-over took the follower with the longest log, and of two that were level the first, which is the same node in every group. The balancer wants a minute in which all is well.

**Fix.** A hand-over leaves out those that trail in logging or applying, and takes the rest in the order of `standsBefore`, which half of all groups reverse.
After an outage of most partitions the balancer waits 2 s, and only for the node that takes the lead. [The design](../design/after-a-power-cut.md) has the options.

**Tests.** `TestAStalledNodesLeadsGoToBothOfItsPeers` was expected to fail. `TestAHandOverSparesALaggard`, `placement/outage_test.go` and the simulator's `TestAStalledNodesLeadsAreShared` are new.
The mutant is `first-peer-gets-every-lead`.
