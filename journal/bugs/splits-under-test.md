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

**With a limit of 512, splits still ran out of files.** Each store held eight descriptors that the cache did not count: five of its folder, its lock,
its manifest and an unused log. And the tables overshot, since the cache was asked only between reads. One read opens a file for each flush that awaits
compaction, and a clone begins 32 at once. At the peaks, the stores that had just been cloned had 50 to 70 tables open each.

Now the bound is on descriptors, below Pebble (`descriptors.go`). All that a store opens is counted. A table or blob file keeps its descriptor only while there
is room, and otherwise each read opens it for a moment, in the last eighth of the budget. A store gives back its folder's handles once it has opened, and
takes one again when it syncs. Each row is one run on three cores: a limit of 512, three nodes, 60,000 sleepers and 200 bookings a second, with no backups. All audits passed.

| splits | build | most files seen | of them tables, and stores' folders | "too many open files" | p99, s | stolen |
|---|---|---|---|---|---|---|
| 14, up to six at once | before | 512 | 260, 95 | 288 | 13.2 | 0.04% |
| | after | 385 | 164, 27 | 0 | 15.3 | 0.01% |
| one by one, fewer than 14 | before | 490 | 274, 81 | 0 | 2.4 | 2.3% |
| | after | 315 | 161, 21 | 0 | 1.1 | 0.05% |

The cores were full, so the latencies say little. What a read costs that must open its file was not measured. Only a node that is past its budget makes those.
The tests are `TestTheBoundOnOpenFilesCoversAllFilesOfStores` and `TestReadsUnderWayStayWithinTheBoundOnOpenFiles`.

| option | why not |
|---|---|
| Take the descriptor from the table that was read least lately | Every read would take a lock, also on the many nodes that have room. |
| Open the folder for each sync | A fork's batch would keep a descriptor, and make a sync, for each of them. |
| One handle of the folder for all five uses | A failed sync is reported once for each descriptor, so one user could take another's error. |

The first try rationed nothing, since the guard's fence dropped the options with which Pebble opens a table. That had also made every read count
as `scattered` in the metrics. So `scattered_file_reads_per_s` of earlier runs includes compactions.

Files that are written are counted, and never wait: a store needs four, and a fork some more for a moment. Founding an empty replica and restoring a backup open their
stores without the node's cache, one or two at a time for a partition. A restore that migrates a large store under a low limit was not tried.

`TestSurveysShareTheBoundOnOpenFiles` compared the files that were open with Pebble's handles. Those may now be more, so it compares them with the descriptors, as exactly.

## Leads

- A clone's collector may run before its unflushed rows are written, while the inherited catalog is one flush ahead of the locators or behind them. A strict
  store asserts then. It takes an `Open` that outlasts the tidier's wait, and only rows that are about to be replaced are misjudged. Half of the new test's seeds force it.
- Rows on a really narrow link, and quick pings to a quiet client, were only read.

## Replaced tests

A second reader, a model, found none weakened. `TestRowsLeaveALinkThatBringsOnlyHalfOfThem` moved unchanged, and the others only pass a new argument or gained an assertion.
