# TF5: a full store without a head was never pruned

Found by an independent test of the fixes of stores.

**How it showed.** On a full archive of `f3fb8e5f`, a shipper with a shorter `--keep` freed nothing and shipped nothing. `f3fb8e5f` did not have this.

**Cause.** The prune waited for the first head, which needs room. The tests' failing store also let a folder's marker through.

**Fix.** The prune needs only to know the owner, which such a store's newest backup names. An adoption still needs room, since it is a write that excludes the former owner: `TestARestoredClusterAdoptsAFullArchive` is expected to fail.

**Test.** `TestAShipperPrunesAFullStoreThatHasNoHead`.
