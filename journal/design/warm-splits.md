# A split's new half begins warm

At full size a split stalled its partition for 0.4 to 4.4 s, and one loop then read 354 rows a second ([the runs](../runs/peak-and-sleepers-first-runs.md#five-million-sleepers)).
A [fork](splits.md) copies no file, so the floor is three syncs in a row and the writing of what was not flushed: about 30 ms.

## Where the time went

A build that timed each stage, and noted the stack of each read on a loop, ran one partition with a million sleepers at 8,000 steps a second.

| stage | ms | why |
|---|---|---|
| the checkpoint, opening Pebble, and writing the unflushed rows | 72, 78, 49 | The store's own rows were sought through 24 flushes' files, and the write folded the catalog. |
| the syncs, and opening the views | 200 | The views' first rows were sought in the same way. |
| the new half's first entry | 672 | Pebble opened the files of each table one after another, with several reads for each. The leader then lost its lead, and the next one took 744. |
| loading the directories, and then the catalog | 1,965 and 3,300 | Until then a wake-up asked the locators, through files of which no block was cached. |
| the purges | over 30,000 | Six replicas scanned, deleted and compacted at once. With the recount that took a core. |

The thirteen flushes before the fork had taken level 0 from a depth of 11 to 24, which made each of those reads dearer.

In a backlog, over nine in ten of the loops' reads were for the runs of timers in the new half. A lookout only wants those, so the loop overtook its fetches. Views that have just been opened have no lookout at all.

## What was built

1. **An entry waits for the runs of its deadlines**, as it does for those of its claims. That takes 1.7% of a cold leader's loop.
2. **Six flushes before a fork**, at gaps that halve, in place of thirteen.
3. **A clone inherits** (`store/inherit.go`), and opens its files side by side, beside the loop (`store/preread.go`).
4. **A purge rests** while its node is short of cores or reads, unless the disk is nearly full: 10 s at first, and then twice as long as each stretch took. That moves work and saves none, so the room comes back later.

| what is inherited | why it is right |
|---|---|
| the catalog, as a copy | It can differ from the checkpoint's only by the running flush, whose rows the clone writes again. A purge would break that, so a catalog that is being purged is loaded as before. |
| the directories | They never change, and are matched by the files' names. |
| each filter, until the clone's own is loaded | The parent only adds bits to the pieces that are lent. The unflushed keys get a piece of their own. |
| gaps and excerpts | They are brought up to date as a flush would. |
| the rows of the last small flushes, in the row cache | The clone has just written them. |

## What it gains

Three nodes, their workers and the harness shared five cores of a crowded machine, with `cold-faults.json` cut to a split. All runs passed their audits. The old build is `d76c81d4`.

Each row has the changes of those above it, and others' commits in between. Several figures in a cell are several runs. **Only the first and the last row have two.**

| at 5,000 steps a second | p99 to reserve in the split's 20 s, ms | the worst | gap | reads a second on the worst loop | stolen |
|---|---|---|---|---|---|
| old | 2,458, 1,270 | 3,229, 1,880 | 144, 208 | 17, 10 | 1.1%, 0.8% |
| deadlines, `cb42942a` | 2,490 | 3,147 | 167 | 3 | 0.2% |
| fewer flushes, `072a4254` | 1,442 | 2,058 | 64 | 2 | **3.4%** |
| inheriting, `27598bd4` | 102 | 320 | 35 | 1 | 0.1% |
| the purge's rests, `ecf398ea` | 76, 197 | 389, 622 | 35, 32 | 1, 1 | 0.2%, 0.2% |

So inheriting is the gain. The old runs differ as much as the fewer flushes gain. The rests lowered the nodes' CPU in that phase from 531 µs a step to 462 and 465, and did nothing clear for the p99 at this load.

| at 16,400, which is more than those cores can split at | steps a second in the split's phase | its p99, s | reads a second on the worst loop | stolen |
|---|---|---|---|---|
| old | 5,919 | 24.6 | 97 | **4.2%** |
| deadlines | 9,257 | 18.7 | 24 | 0.2% |
| all | 13,680 | 2.6 | 3 | 1.2% |

## At full size

One run each at `df7ec6f9`, on 32 quiet cores, with five million cloned sleepers. **They were shortened and had no wipe**: the split's phase lasted 40 and 30 s, and 30 s of `cold.json` were undisturbed. Both passed their audits.
The old figures are of [the whole files](../runs/peak-and-sleepers-first-runs.md#five-million-sleepers) on other machines, and were not run in turn with these.

| | `cold-62k.json`, old | new | `cold.json` at 4,096 MB, old | new |
|---|---|---|---|---|
| steps a second, undisturbed and with the split | 61,596, 61,495 | 61,668, 61,481 | 79,045, 68,339 | 81,997, 74,175 |
| p99 to reserve in those phases, ms | 56, 350 | 36, 58 | 930, 18,219 | 201, 2,195 |
| in the split's own 20 s | 2,294 | 80 | 20,185 | 1,548 |
| the split's gap | 1,627 | 418 | 4,412 | 2,720 |
| from the first fork until the new half leads | | 235 | | 352 |
| reads a second on the worst loop, with the split | 5 | 2 | 354 | 6 |
| the busiest loop's share of its time, in those phases | | 0.76, 0.77 | | 0.88, 0.93 |
| the nodes' µs a step, undisturbed | | 165 | | 133 |
| stolen | 1.1% | 0.3% | 1.5% | 1.7% |

**The whole `cold.json` is bound by its leaders' loops.** The busiest is at work for 88% of the time before the split, waits for a core included, and most slow entries are put down to applying.
Nothing here made an undisturbed step cheaper, so that phase's better figures are the machine's, or come of its being shorter. After the split's first 10 s it fell behind further, when the purges began, and had not recovered when the load ended.
Its gap of 2.7 s is eight times as long as the new half took to lead, and its cause was not found.

In a profile of a cold leader, naming and awaiting rows was 13% of the loop, and the rest was what a warm step costs too. A wake-up's read takes about 95 µs beside the loop, of which half is the kernel's.
That is 0.8 cores at 8,000 a second. `sprint.json`, whose step takes 120 µs, is not the warm twin of this load: it has no second legs, repeats or readers, and its runs end before they are flushed.

Why wake-ups are later than bookings was only read from the code. A full leader gives each client's line an equal share, and refuses a line whose first request has waited a second. Signals are more than pushes, and so bear the shortfall.

## Wrong guesses, and what was not built

- **To read the files' ends ahead before the checkpoint** gained nothing. The benchmark empties the page cache every 200 ms, as a full node might, so they were gone again. It is done just before their use.
- **Setting the clone's keys in the parent's filter** would have spared the extra piece. But the parent saves only the keys whose bits it had to set, and would have lost some at its next restart.
- **Opening the new half's store before the fork** would take the remaining 100 to 200 ms off the gap. It needs a second life for a draft folder, and each flush written twice. Not built.
- **Sharing Pebble's cached blocks** is not possible, since each database has a handle of its own in the cache.

## The checks

| planted bug | the store's tests | the simulator, seeds 1 to 4 unless it names others |
|---|---|---|
| Inherited gaps hide an unflushed row. | fail | fails |
| Inherited excerpts lack the active layer. | fail | fails |
| The row cache keeps a frozen row that the active layer replaces. | fail | fails at seed 11, the only one of 12 |
| A borrowed filter lacks the unflushed keys. | fail | fails at seeds 4 and 10 |
| A catalog that is being purged is inherited. | fail | not tried |

The simulator first missed the third and the fourth. Its flushes took a millisecond, so a fork hardly ever found frozen rows, and it loaded filters at once.
So in half of the seeds a flush before a split lasts up to half a second, and a borrowed filter answers until its table's first flush. Both bugs are in `make mutants`.
