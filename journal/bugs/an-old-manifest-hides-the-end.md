# KN3: an old manifest hid the end of a log

Found by putting earlier manifests back. A log was read only as far as the manifest's spare, and opened short.

**Fix.** Each opening looks for later writes in the segments that hold no entries. A first try looked at all segments, and broke the bound on reads.

**Test.** `TestAnOldManifestIsNoticed`.
