# LG5: opening a damaged store deleted its sound files

Found by an independent test. Pebble opened the older state for writing before the flushes were counted.

**Fix.** Each opening first checks the store without writing.

**Test.** `TestAStoreWithABadManifestIsRefusedAndLeftAsItWas`.
