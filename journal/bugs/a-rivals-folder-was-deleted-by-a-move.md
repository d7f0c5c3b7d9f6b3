# A move deleted the folder of a rival history of the same era

Suspected by a review of earlier fixes, and then shown in a simulated group. Two vouches that knew nothing of each other chose the
same era. The folder of the side that lost counted as covered, though it had the only copy of acknowledged writes.

**Cause.** `Served.covers` compared only eras.

**Fix.** The leader's status names the term with which its era began, and the folder's state or log must show the same. That is how
running replicas tell rivals apart too. A first fix only bounded the distance between the terms, and missed one pair in 256. It
remains for leaders of format 9.

**Test.** `TestARivalOfTheSameEraKeepsItsFolderWhenItIsMovedAway`.
