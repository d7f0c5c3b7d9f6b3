# L42: a halted node answered the command line for a history that was given up

Found by a tester of the operator's tools, as lead 42.

**How it showed.** A node that a recovery had given up came back with a later layout, and halted. It was the first in `--addr`, so `cluster status` showed the cluster as it had been before the recovery.
The status did say that the node had diverged.

**Cause.** The command line takes the first node that answers. A halted node must answer, since the runbook has the operator look at both sides.

**Fix.** A halted node says so in a header of `/livez`, with which the command line already probes its addresses. It is asked after all the others, or after 2 s if one of those is frozen. That holds for every operator's command.
With one address nothing changes.

**Test.** `TestAHaltedNodeIsAskedLast`. The case was also run on real processes, before and after.

**Cost.** Up to 2 s, when only halted and frozen nodes are named. Anybody who can reach a node can see that it has halted.
