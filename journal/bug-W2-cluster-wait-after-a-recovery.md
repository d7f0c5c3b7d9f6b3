# W2: `cluster wait` returned while a group had one replica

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
