# The shelf under test

An independent test of [the shelf](../design/shelf.md), on real processes. **It found no lost run and no old state.** It found a stall in reading ahead, which is mended,
and a collapse under too many signals, which is not.

## What was tried

10,000 or 15,000 runs of up to 80 kB each took signals with keys, timed out, continued as new, ended, expired and had their ids used again. One owner for each id knew what
its run must hold. Each result, description, list, count and bulk action was compared with that, and a wrong expectation that was planted was noticed.

Three nodes of 512 MiB, of which two always took rows, went through kills one by one and all at once, three splits amid kills, a wiped disk and a kill in its rebuild, damaged files of the shelf,
a full disk, and restores from a folder and from a store. Two runs had catalogs of 31 to 280 kB for a node, short logs, and power cuts in place of kills. One began at `c0b31c01`, was
raised amid a kill, and had an S3 server for its store. One of the first two came after the fix below.

## A backlog's rows were gone before their turn

Four full entries of signals name more rows than a store keeps for them. So the rows of later entries pushed out those of the next one, whose thousand runs the loop then read one by one.
That took seconds, in which the next entries filled up, and workers lost their leases. This was the lone node's stall.

| 1 million sleepers, 5,000 wake-ups a second, a 48th of the caches | of the loop's reads of runs | had been fetched and pushed out |
|---|---|---|
| before | 49,000 | 37,538 |
| after | 59,000 | 473 |

Each is one run, of a build that noted why. They were stopped at different times, so only the shares can be compared. The others were mostly of runs that had been in memory at the look,
or had not been named. With 3 million sleepers and a sixteenth of the caches, the loops made 10,836 reads in their first 128,000 steps before, and 604 in their first 143,000 after.

A replica now looks at an entry only while those before it have named under 1,024 rows, or when it is the next. Two other cures were not built: a second look at an entry's turn would
read most rows twice, and keeping all named rows would take memory that no budget has.

## Open: signals beyond a node's capacity crowd out the steps

The lone node with 3 million sleepers still **did not keep up** on four crowded cores, of which it got 1.1 to 1.7. It ended 5,000 bookings a second for some seconds, and then fell behind.
Signals are not paced, so they then took most of each entry. Entries waited seconds for flushes, leases lapsed, and 230,000 runs were ready. Almost no booking ended for 23 s, until the signals
stopped. It then worked the backlog off and passed its audit, with 4.6 reads for a wake-up. A second run, at a higher priority, held the rate for 15 s and then did the same. Its audit was not awaited.
[Paced signals](../design/paced-signals.md) have since mended it, and [`cold-node.json`](../runs/fifty-million.md) showed that a node of eight cores has the capacity.

## The simulator did not check the counts of runs

So a recount that skipped the shelf survived. The audit now demands that no partition counts a run at the end, and seeds 3, 4 and 5 catch that bug.

## Changed tests

Judged by a second reader, a model. The shelf's changes to `model_test.go` and `fault_test.go` only add to them. Sums that ignore the order of rows still cover each key with its value.

## Leads, read and not tried

- About a quarter of the samples of a starved node's flushes were in a fold of the catalog, which reads its rows one by one.
- A file is rewritten only once over half of it is dead. So sleepers that wake at random can take up to twice the disk of a fill, which no workload is long enough to show.
- No run of a power cut on a real file system was shown to have a shelf. The store's own tests and the lab's node cover that.
