# OT6: passing read errors on two nodes stopped a group for good

Found by an independent test of operations. Both set their folders aside, and never tried them again, since the third had a copy. It could not lead alone, and a recovery lost writes.

**Fix.** A folder is tried again every 20 s while the voters that are not empty are no majority.

**Test.** `TestFoldersThatWereSetAsideAreTriedAgainIfTheRestIsNoMajority`.
