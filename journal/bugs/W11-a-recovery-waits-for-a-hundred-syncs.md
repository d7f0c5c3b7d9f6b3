# W11: on a slow disk, a recovery waited for a sync of each table, twice

Found by `TestTheLastNodeOfThreeCarriesOnAndTheOthersCannotComeBack`, which failed now and then on a crowded machine, as it had at `83aab9c`.

**How it showed.** `cluster recover` exited with 3, since not every group had a leader in time. Syncs took about 250 ms. One heir took 26 s to lead, and another had not begun.

**Cause.** A routine flush syncs a table and a blob file for each of the store's tables, one after the other. An heir waited for such a flush if one was under way, and then made its own in the same way.

**Fix.** An heir hurries its flushes, as a replica does before a split: their files are synced side by side. A flush can now be hurried while it is under way.

**Test.** `TestAnHeirLeadsAfterFewSyncsInARow` counts 173 syncs in a row without the fix, and 14 with it. `TestPowerLossAtEveryWriteOfAFlushThatIsHurriedOnItsWay` checks that such a flush is still atomic.
The test that showed the bug is unchanged. With 1.2 s added to each of the survivor's syncs, its recovery failed in the same way twice in two tries without the fix, and succeeded twice with it.

**Cost.** None.
