# LG6: debug showed a damaged store as sound

Found by an independent test. A survey never read the marker of flushes.

**Fix.** It counts the flushes, as an opening does.

**Test.** `TestAStoreWithABadManifestIsRefusedAndLeftAsItWas`.
