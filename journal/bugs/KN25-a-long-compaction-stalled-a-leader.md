# Under overload, a long compaction cost a leader its lead and workers their leases

Known from `cold.json` (KN25 and KN56), and fixed in part. It was repeated with one node of 512 MiB and two partitions, on four crowded cores. Each run was made once.

**With 800,000 sleepers**, level 0 reached its greatest depth while they were placed. A flush then waited for a whole compaction, so nothing was applied for seconds.
Leaders stood down for a stalled disk six times in 30 s, and the workers lost their leases. The two longest entries that were logged then blamed compactions, though others used the disk too.

**Fix.** Past that depth each flush waits a little, and longer for each level. The full stop comes at twice the depth. Reads may so ask twice as many files, until compactions catch up.
`TestALongCompactionSlowsFlushesAndStopsNone`.

**With 600,000 sleepers**, before the fix, a minute of 5,000 bookings and 3,000 wake-ups a second drained in 305 s and passed the audit, within 472 MB. It did 3,000 to 4,400 steps a second under load, and about 10,000 toward the end.

**Wrong guesses.** Filters and indexes did not fall out of the cache: 97% of the bytes read were data blocks. Nor were fetched rows dropped before their use, and six times the room for them changed nothing.

**Left.** Fetches took 43% of the node's CPU, at about one for each cold row that was used.
The benchmark counts sleepers by its workers' reports. After the lost leases it lacked 380 and gave up, probably since their answers were lost too. That was not checked.

**After the fix**, 800,000 sleepers were placed with no stall. Under load the workers still lost leases, and that run broke off in the benchmark's own gateway.
The full `cold.json` on 12 cores, from before the fix, shows what to mend next. Single entries took 4 to 7 s, mostly in reads and the collector, and workers lost 304 leases in 12 minutes. Each loss means replays, and so more reads.

**Check.** `make open-checks` has a small case, with 400,000 sleepers and 5 ms for each read. In one run each, a node of 512 MiB did 2,900 steps a second, and one with the default memory all 13,000.

**Closed.** With the shelf, at `d76c81d4`, that check held: 13,207 steps a second, in one run. It is a timed run of two minutes, so it was removed and not made a test. A node that lacked cores still collapsed under signals,
which [pacing them](../design/paced-signals.md) has mended. No run has shown that a worker can never lose its lease on a starved node.
