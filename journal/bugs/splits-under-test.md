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

## Running out of open files

**Summing the rows of many partitions at once used up a node's open files, and stopped live replicas.** Each `Survey` had its own cache of files, outside
the node's budget. The case is three nodes with 17 replicas each, 14 splits beside backups, and then the audit's `SumRows`. A node's descriptors were
sampled by name. Each row is one run, and none was compared with `c0b31c01`.

| build | limit | most files seen | "too many open files" in the three logs |
|---|---|---|---|
| before | 1,024 | 1,024, of which 452 in the copies that were summed | 35 |
| surveys share the `FileCache` | 1,024 | 834, of which 374 in those copies | 0 |
| and sums take turns, one for each 128 files of the budget (kept) | 1,024 | 785, during the splits | 0 |
| the same | 512 | 512, during the splits | 295, and the audit's sums failed |
| and a clone's prereaders are bounded like the sums (not kept) | 512 | 512, during the splits | 172 |

Sharing alone leaves the peak growing with the number of sums, since a scan pins a file of each level and its store five handles of its folder.
The check before a store opens or is cloned, the check of an outgoing snapshot, and the look at a leftover member share the cache too.
`TestSurveysShareTheBoundOnOpenFiles` finds 124 files open without the fix, with a bound of 60.

It was a wrong guess that backups do the same. A node only sends a copy's files, and the command that fetches them opens the store.

**Open: with a limit of 512, splits still run out of files.** Each store holds eight descriptors that the cache does not count: five of its folder, its lock,
its manifest and an unused log. `TestTheBoundOnOpenFilesCoversAllFilesOfStores` shows that part. The tables also overshoot while clones are made, to 506 with
a budget of 384, and what pins them was not found. Founding an empty replica and restoring a backup open their stores without the cache, one or two at a time
for a partition. A restore that migrates a large store under a low limit was not tried.

## Leads

- A clone's collector may run before its unflushed rows are written, while the inherited catalog is one flush ahead of the locators or behind them. A strict
  store asserts then. It takes an `Open` that outlasts the tidier's wait, and only rows that are about to be replaced are misjudged. Half of the new test's seeds force it.
- `prefetchLevel0` opens up to 32 files for each clone, without asking whether the `FileCache` is crowded.
- Rows on a really narrow link, and quick pings to a quiet client, were only read.

## Replaced tests

A second reader, a model, found none weakened. `TestRowsLeaveALinkThatBringsOnlyHalfOfThem` moved unchanged, and the others only pass a new argument or gained an assertion.
