# `keelson dev` never started again after `cluster remove`

Found by the review of the whole system at `83aab9c`.

## How it showed

The removed node exited at each start, and took the three sound nodes down with it.

## Cause

The start waited for every node that the cluster was founded with, and gave up if any exited.

## Fix

In a folder that holds a cluster, it goes on with the nodes that stay up, and then reports the others. If the cluster does not come up, the error has each node's reason.

## Test

`TestAClusterStartsAgainWithoutANodeThatCannot`.

## Cost

If too many nodes exit for the rest to elect leaders, it says so only after two minutes.

## Relatives

A node that cannot start for another reason, such as a damaged folder, is treated in the same way.

## Review

A second reader found that the test failed after two minutes wherever the folder for temporary files is not in memory. Its nodes then had no witness, so they waited to hear from the node that was gone.
Their witnesses are now in memory, as those of `keelson dev` are.
