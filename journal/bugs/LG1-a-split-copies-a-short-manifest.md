# LG1: a split copied a short manifest

Found by an independent test. The new half lacked acknowledged keys, since Pebble takes an early end for the end.

**Fix.** A clone counts its flushes, and a scrub compares the manifest with the bytes that were synced. A split costs one read-only opening more.

**Test.** `TestARunningStoreNoticesThatItsManifestWasPutBack`.
