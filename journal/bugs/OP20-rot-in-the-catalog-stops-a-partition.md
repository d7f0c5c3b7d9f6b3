# One flipped bit in the saved catalog stopped a partition's only replica for good

Found by an independent test of operations (OP20). The replica opened, failed to load the catalog, and stopped, again and again, though every run was intact.

**Cause.** Any damage failed the store, whatever the block held.

**Fix.** A replica that has stopped for damage first tries `store.Recompute`. That makes the catalog anew from the locators, drops the saved filters, and puts one file in the place of all the store's own rows, in one edit of the manifest.
In a small store it also rewrites the other rows that shared those files. A lone voter whose scrub finds such damage stops for it. A replica with peers is spared its rebuild.

To leave the shard on disk and ask the locators would not have done, since a compaction would meet the block. To delete first and save later would not either: after a crash in between, an empty shard says that its runs do not exist.

**What it cannot mend.** A block that also has a row which nothing repeats: the newest stamp, the catalog's secret, the list of purges, or in a small store a user's row.

**A second bug.** The first version turned a row whose blob file was damaged into an empty one. Pebble's `Get` gives an empty value then, and reports the error only at the close.
An anchor and the list of purges were read in the same way, so a damaged list passed for none. Both now go through `getRow`.

**Tests.** `TestRotInTheSavedCatalogOrFiltersIsRecomputed` flips a bit in each block. Also `TestAPowerCutWhileRecomputingLosesNoRow`, `TestAReplicaRecomputesItsStoresOwnRowsAndStaysTheSameMember` and `TestADamagedListOfPurgesDoesNotPassForEmpty`.
