# Watches that come one after another each read their gap (open)

Found by a second reader of changed tests. The test of shared readings had lost this case with [the fix of WU1](WU1-WU2-watches-fell-behind-for-good.md).

**How it showed.** 101 watches of new prefixes, each begun after the last had been parked, did 98 times the work of one. Before that fix they did under twice as much. No change is lost.

**Cause.** A reading [tells only the prefixes that are known](../design/watches-share-their-reading.md) when it is made. The listings that it replaced served later ones too.

**Fix.** None was tried. Watches that have to wait in line share their reading, so the cost should fall as soon as they come faster than they are served.

**Test.** `TestWatchesThatComeOneAfterAnotherReadTheirGapOnce` is expected to fail.
