# I2: a restore onto a machine that had been removed hung

Found by a second reader of the fix for L26, on real processes.

**How it showed.** A secured cluster removed a node, and took a backup. A restore onto that machine and two others founded the two, and then hung without a reason. No partition served.

**Cause.** The restored layout keeps the revoked keys. The node that led the restore knew none while it was empty, and ceased to call that machine as soon as it had been founded itself.

**Fix.** Before anything is sent or founded, a restore asks each node for its key. It refuses one that the backup has revoked, and names the node and the way out.

**Test.** `TestARestoreRefusesANodeWhoseKeyTheBackupHasRevoked`.

**Cost.** One more call to each node, if the backup has revoked keys.

**Relatives.** A join was already refused, and a founding has no revoked keys.
