# TF3: a shipper that shipped nothing kept its spare out

Found by an independent test of the fixes of stores.

**How it showed.** A shipper was cut off from all hosts of one partition. No mark was stored, and a spare that reached everything went on waiting. `f3fb8e5f` did not have this.

**Cause.** The shipper beat as soon as the cluster had given a mark, so each failing attempt counted as work. So did a pack that never got through.

**Fix.** It is silent from a dropped mark until it has stored one, and while it repeats a write, also during a base. After a failed attempt it looks for a successor's mark, and then becomes the spare.

**Test.** `TestASpareTakesOverFromAShipperThatShipsNothing`. The test of a waiting spare tried again whenever a starting one deposed the shipper. That now fails it, and `TestOfTwoShippersTheSecondWaits` too.
