# W2: `cluster wait` returned while a group had one replica

Found by the check of the promises from outside.

## How it showed

In a check from outside, `cluster wait` succeeded after a recovery, while two groups were still only on their heir. That node's disk was then wiped, as the command had allowed, and both groups were lost. This broke promise D88.

## Cause

The command checked the replicas that the layout lists. The controller grows only a few groups at a time, and the others list their heir alone until then.

## Fix

It also waits until each group has three replicas, or as many as the cluster has nodes or is set to keep, if that is fewer.

## Test

`TestAGroupThatHasYetToGrowHasNotCaughtUp`.

## Cost

The command takes longer after a recovery, and after the number of replicas has been raised from one.

## Review

A second reader followed the three uses in `operations.md` through the code, without running them. After `init` and `restore` every group is planned at its full size, so the new condition holds at once.
A group grows only to its full size, so where a recovery leaves two nodes of three, the command fails until a node is added. That is right, since the heir may not stop, and the guide now says so.
`/readyz` looks only at the node's own replicas, and so does not have the new condition.

It has it now: a node is not ready while any group of the layout has too few replicas that have arrived. `TestANodeIsNotReadyWhileAGroupHasYetToGrow` fails without that.
The exception is a cluster with too few nodes for its groups to grow. That waits for an operator, and meanwhile a load balancer must send clients to the survivors.
