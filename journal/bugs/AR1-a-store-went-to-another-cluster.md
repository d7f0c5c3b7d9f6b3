# AR1, AR2, AR3, AR5, OP16: a store took another cluster for its own

Found at `f3fb8e5f` by independent tests of the archive and of backups.

## How it showed

A shipper and a nightly backup went over to a trial restore at a retired address. A shipper stored a stranger's log. A replaced cluster's marks outranked its successor's backup. A successor pruned the proof of its descent, and was locked out.

## Cause

Ownership was inferred from descent and from the newest backup, and no answer of a node said whose it was.

## Fix

The head names the owner, and only `keelson backup adopt` changes that. Calls and answers of the Backups service name the cluster. Without an owner, the addresses must agree. A restore passes over the marks of a cluster that has lost the store.

## Test

Those in `owner_test.go`, and `TestAStorePassesOnlyByAdoptionAndOnlyToARestoredCluster`. The reproductions of AR3 and AR5 expect a successor to be let in unasked, so they were run with the adoption added.
