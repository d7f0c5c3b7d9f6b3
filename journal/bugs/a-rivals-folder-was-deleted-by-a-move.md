# A move deleted the folder of a rival history of the same era

Suspected by a review of earlier fixes, and then shown in a simulated group. Two vouches that knew nothing of each other chose the
same era. The folder of the side that lost counted as covered, though it had the only copy of acknowledged writes.

**Cause.** `Served.covers` compared only eras.

**Fix.** After a vouch, the group's term must also be at most 4,096 beyond the log's. Each vouch draws its first term from a million,
so one such pair in 256 is still not told apart. To close that, a status would have to carry the lineage.

**Test.** `TestARivalOfTheSameEraKeepsItsFolderWhenItIsMovedAway`.
