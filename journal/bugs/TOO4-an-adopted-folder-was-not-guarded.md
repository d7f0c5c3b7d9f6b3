# TOO4: an adopted folder store was not guarded

Found by an independent test of the fixes to stores.

**How it showed.** A cluster was restored from a folder store's first backup, and adopted it. With the volume away, its next backup succeeded beneath the mount point.

**Cause.** The layout notes a folder after a backup's cut, so the first backup does not have that note.

**Fix.** An adoption notes the folder too, and fails if it cannot.

**What is left.** A cluster in an older format notes nothing until its first backup or adoption after the raise.

**Test.** `TestAnAdoptedStoreIsNotFoundedAgainWhileItsVolumeIsAway`.
