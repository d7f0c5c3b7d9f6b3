# TF7: a drill's backup outranked newer marks

Found by an independent test of the fixes for stores.

**How it showed.** A cluster took its store back from a drill, and shipped on. Once a third cluster had adopted the store, a plain restore silently gave the drill's backup.

**Cause.** Only the present owner was known to have had the store after that backup.

**Fix.** A restore reads the heads back to the backup, and so knows who has had the store since. It refuses if one of them cannot be read. Marks without a base count as a loss by the same rule.

**Test.** `TestTheMarksOfAClusterThatTookItsStoreBackOutrankADrillsBackup`.
