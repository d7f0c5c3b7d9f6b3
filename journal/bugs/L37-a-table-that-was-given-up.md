# L37: a table that was given up counted as the newest

Found by a tester, by reading.

**How it showed.** One survivor had a table that a vouch or a recovery had given up, with a higher version than the other's. The group had a majority by the true table, and yet the recovery's planner took it for stricken. This was shown with made-up statuses, not with nodes.

**Cause.** `hasQuorum` compared tables by version alone. The replicas go by recoveries, then by era, and then by version.

**Fix.** A status has all three, and `hasQuorum` uses the same order.

**Test.** `TestATableThatWasGivenUpIsNotTakenForTheNewest`.

**Cost.** Two fields in `Holding`.
