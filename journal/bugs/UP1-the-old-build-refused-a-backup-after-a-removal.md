# UP1: after a node's removal, the old build refused a backup from before the raise

Found by an independent test of upgrades. The fix of CR2 had caused it.

**Cause.** The layout's new list of former addresses went into the manifest, whose reader refuses unknown fields.

**Fix.** A backup leaves the list out. A restore never used it.

**Test.** `TestAManifestHasNoAddressesOfRemovedNodes`.
