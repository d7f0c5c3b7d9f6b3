# Ways in which the instruments for cold state misled

Found by an independent test of [the instruments](../design/cold-instruments.md), on real processes unless a row says otherwise. None concerns users' data.

| what misled | cause | mended by |
|---|---|---|
| The audit passed with one in 50 ended runs lost, or one in 50 clones' idempotency keys. | A count of runs reads only their index, and the load uses only new names. So a filter that took every name for new would have passed, with the best figures. | Using the id and the key of up to 10,000 clones of each kind again. It is a sample, so it can miss a single loss among millions. |
| A follower that was paused across a phase's end made a wake-up cost 0.74 reads, where it costs about one. | A reading that timed out was skipped, and its counts went to the next phase, or after the last to none. A collapse would have improved the figure. | The phases on both sides have no counts. |
| A loop that is too busy to answer a scrape for 3 s had all its earlier reads counted again (read, and shown by a unit test). | Its series is then missing, which passed for a new start. | Keeping a missing series' last value. Its reads still fall into the next reading. |
| Ten seconds at 84% across the edge of two phases showed as 92% in each (likewise). | The worst stretch was sought within each phase. | The run has its own `slowest_10_s_steps_per_s`. |
| Just after a start, `strace` showed 27 MB read from the stores' files, and the metric of "each read" 0.4 MB. | The scrub, snapshots and backups do not read through a store. | The manual says so. They are still not counted. |

## What held

- Planted in one of 50 copies, these failed the audit: a sleeper without its rows, its run or its index row; an ended run without its rows or its index row; a pattern's manifest.
  So did a clone that reserved or announced again, paid twice, paid for another, or did not pay.
- During a split `strace` counted 21,218 reads and the metric 20,635. The rest is about the scrub's pace.
- In 295 scrapes through a split, a wiped disk and a kill, no counter fell or vanished within a process's life. A node had up to 783 of these series, and one with 200 partitions 308.

## The bound on a booking's allocations

`TestABookingAllocatesLittle` failed on crowded cores. A call that begins over 100 ms after its home's last word asks first, which costs about 16 objects and goes by the clock.

| objects for a booking in the worker, whose limit is 190 | four cores | half a core |
|---|---|---|
| `c0b31c01` | 178 | 191 to 203, all 12 failed |
| format 13 | 181 to 185 | 191 to 200, all 8 failed |
| format 13, without the questions | | 181 to 185 in 20 runs |

The test leaves those questions out, as it does the nodes' chores, and keeps its limits. `TestACallThatFollowsHomesAnswerPromptlyAsksNothing` checks that a prompt call asks none.
Format 13's three objects are the example's: with its `Rest`, an order is too large for a closure to capture by value.
The nodes allocate as before. On half a core their bytes passed the limit of 70,000 in 2 of 12 runs of `c0b31c01`, and in 1 of 20 of format 13. That is not mended.

## Leads

- The audit passes when sleepers lack their timers or clones their chores, since none falls due. Work that moves sleepers' timers needs a check of its own.
- A copy's key has its pattern's digest, so a true repeat of its push should be refused (read, not run).
- A node that is down at an edge still lowers that phase's mean for a replica.
- The benchmark keeps about 120 bytes for each sleeper, by the sizes of its types. That is 6 GB beside the node for `cold-node.json`, which has not been run.
- The bytes of compactions were not compared with the kernel's, and nothing ran under the race detector.
