# WU1, WU2: watches fell behind for good

A reading of the narrow wake-ups found both, and an independent test showed them with 5,000 watches beside 8,000 puts a second. After one clean change of leader the watches were
61 s behind after 90 s. Beside transactions that wrote five keys under a watched prefix, they were 79 s behind with no fault at all.

**Cause.** In both, each watch came to read all of its namespace's changes by itself. A prefix remembered only its last four changes, a new leader's listings of keys did not hold a long gap,
and every 30 s the leader forgot the watches that were still reading.

**Fix.** A watched key or prefix knows where all its unseen changes lie, and learns of older ones from whichever watch reads them first. Watches in line are not forgotten.
[The design](../design/watches-share-their-reading.md) has the options and the figures.

**Tests.** `TestWatchesThatComeFromFarBackReadTheirGapOnce`, `TestAWaitingWatchReadsOnlyItsOwnChangesHoweverManyComeAtOnce`, and the seeded `TestWatchesGetEachChangeWhateverTheyLearnFromEachOther`.
