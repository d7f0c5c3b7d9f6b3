# Warm splits and quicker elections, under an independent test

An independent test of [warm splits](../design/warm-splits.md) and of the changes to elections and quarantines found no loss and no wrong answer.
It had five cores of a machine with a load of 40 to 150.

| what ran | result |
|---|---|
| Three benchmarks with 30,000 to 80,000 sleepers, small caches, and four or five splits of splits each. Two had kills, power cuts, cut links, a wiped or an old disk, backlogs or an archive. | The audits passed. A fourth run, with less cache than its load needed, ended before its audit because a split was still under way. |
| Five recorded rounds with 419 faults: splits, backups, power cuts, old and empty disks | Two kinds of complaint, both of a checker that predates format 13: compensations that a terminate lists as owed, and rows counted within the 20 s for which a lost call lingers. |
| Real nodes, each killed up to twice, or four times, within one entry | The partition served after 7 s, and after 14 s, and the entry applied once. After `kill -QUIT` it stayed closed until it was reopened. |
| An overload of six partitions, three times with this build and twice with `c0b31c01` | No election in either, and no lane rested. So this bounds neither build's rate of elections. |

The simulator's stores are repeatable, and so have no goroutines that could race with a clone. `TestClonesOfBusyStoresAnswerRightly` has them, and a model.
It passed 150 seeds, and 20 with the race detector. It notices a planted bug in each of the filter, the gaps, the excerpts and the row cache, but not one
in the rule for a catalog that is being purged, which has its own test.

## Open

**Summing the rows of many partitions at once can use up a node's open files.** With a limit of 1,024 and 17 replicas, 14 splits beside backups went well,
and the audit's `SumRows` then stopped live replicas with "too many open files". A `Survey` has its own cache of files, outside the node's budget,
which is the likely cause. A backup's copy is opened the same way. With 4,096 all passed. With 512, the splits and backups themselves ran out of files,
and all splits still ended. The audit's other checks passed there. It was not compared with `c0b31c01`.

## Leads

- A clone's collector may run before its unflushed rows are written, while the inherited catalog is one flush ahead of the locators or behind them. A strict
  store asserts then. It takes an `Open` that outlasts the tidier's wait, and only rows that are about to be replaced are misjudged. Half of the new test's seeds force it.
- `prefetchLevel0` opens up to 32 files for each clone, without asking whether the `FileCache` is crowded.
- Rows on a really narrow link, and quick pings to a quiet client, were only read.

## Replaced tests

A second reader, a model, found none weakened. `TestRowsLeaveALinkThatBringsOnlyHalfOfThem` moved unchanged, and the others only pass a new argument or gained an assertion.
