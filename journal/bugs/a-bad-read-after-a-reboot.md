# One bad read after a reboot ended the whole node

The independent check of the promises saw a node panic with "too many open files" after a kill of all nodes. It then forced the same with one flipped bit in a replica's inbox and a reboot of all,
in this build and in `c0b31c01`. Nothing was lost, but the node's sound replicas went down with the damaged one, and peers ask again at each start.

**The cause.** After a reboot, peers ask each replica what it has heard of their later leaders. That scans the inbox, outside the two places that turn a store's failure into a stopped replica.

**Fix.** `HeardAfter` stops its replica and answers that it cannot tell. `NextTimer`, which only `keelsontest` calls, had the same gap. The partition's other exported methods outside `Advance` read only memory.
`TestABadReadForAQuestionOfTheNodeStopsOnlyItsReplica` shows both.
