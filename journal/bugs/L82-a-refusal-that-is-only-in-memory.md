# L82: a refusal that was only in memory

Found by reading, as lead 82.

**How it showed.** A node that could not save its layout reopened its quarantined replica all the same. After a power cut, that replica would start without the refusal until it heard of the newer layout.
It would mostly die on the entry again. If it lived, it would have applied what its group had refused, and be fenced once it heard. No divergence or lost write was produced.

**Cause.** Between its two changes of the layout, the command waited for each node to have the first in memory. Nodes save their layout in the background.

**Fix.** It waits for the version on each node's disk, as a split does.

**Test.** `TestARefusalReopensNoReplicaUntilItIsOnTheDisks`, with a planted quarantine. Without the fix the replica is reopened.

**Cost.** The command breaks off while a node of the partition answers and cannot write to its disk. Mend the disk, and run it again.
