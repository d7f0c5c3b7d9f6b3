# Fifty million sleepers, and twenty million ended runs

Both ran at `d76c81d4`, on a separate machine of 32 cores, with the files dropped from the page cache before the nodes' start. All stores were filled side by side, and the loads ran one after another.

| target | measured | verdict |
|---|---|---|
| 50 million sleepers in about 26 GB | 28,100 MiB, or 589 bytes each | 13% over, at 29.5 GB |
| It serves within 10 s of its start | 0.8 s | met |
| In 8 GiB | 3,195 MB, and 4,400 after a split | met |
| 5,000 wake-ups a second at a p99 of 500 ms | 10 ms, and 39 in the minute of a split | met |
| With 20 million ended runs, the p99 is within 1.3 times | 1.21 and 1.28 | met, in two pairs |
| The CPU is too | 1.33 and 1.24 | **not shown** |

## One node with 50 million sleepers

`bin/tidewell bench workloads/cold-node.json --nodes 1 --partitions 5 --node-cores 8`, with two more phases for the searches and the split. It is one run, which lost 0.14% to the host and
passed its audit. The fill took 181 s, and the audit 521 s. It did 26,300 steps a second throughout, of which 3,200 bookings a second were new.

| phase | p99 of a wake-up, ms | p99 to reserve | worst | longest gap | CPU, µs a step | reads for a wake-up | reads a second on the worst loop | memory, MB |
|---|---|---|---|---|---|---|---|---|
| the first 20 s | 12 | 25 | 99 | 44 | 128 | 1.02 | 1 | 2,899 |
| undisturbed, 100 s | 10 | 18 | 41 | 24 | 128 | 1.00 | 1 | 3,195 |
| searches, 40 s | 26 | 48 | 92 | 46 | 152 | 1.26 | 484 | 3,404 |
| a split, 60 s | 39 | 71 | 1,423 | 674 | 181 | 1.02 | 3 | 4,400 |

The node used 3.3 of its 8 cores. The load began about 20 s after the node, when the harness was ready, so no request met a catalog that was still loading.

**A split** of a partition with 10 million took 4.1 s by `keelson cluster split`. One second had a p99 of 1,327 ms, and three of the next 55 had 100 to 136.
The purge was not over a minute later.

**Searches**, by the command line under that load, with its own start included:

| | ms |
|---|---|
| the newest 100 | 95 |
| 100 of a workflow that await a signal | 39 |
| 100 that have completed | 66 |
| those that are failing | 47 |
| 100 by a prefix of the id | 236 |
| a count by a busy truck's prefix | stopped after 5,000 |
| a count of those that wait, and of the unfinished | stopped after 5,000 and 10,000 |
| one sleeper by a text within its id | stopped after 15,000 |

A count loaded each run on its partition's loop, at about 500 a second for each loop. All 50 million would have taken six hours. **A count of unfinished runs by workflow or status now comes from the census.**
That was not timed at this size, but it reads one row for each workflow. Other counts of sleepers are as slow as before, and the guide says so. Fetching a slice's runs side by side should cure them.

**The size itself.**

| | at the start | a minute after the split | budget |
|---|---|---|---|
| files | 3,543 | 6,316 | |
| open descriptors | 3,884 | 3,859 | shares of the process's limit |
| the largest manifest, kB | 328 | 328 | 4,096 |
| catalogs and directories, MB | 1,007 | 1,215 | 1,342 |
| filters, MB | 241 | 293 | 711, and then 503 |
| on disk by `du`, MiB | 28,724 | 32,391 | |

Both halves of a split hold the whole catalog until they have purged. So two splits at once would pass the budget here, and some sleepers would take two reads meanwhile.
The harness's `folder MB` said 37,911 after the split, since it counts a linked file twice. The scrub was still at its first pass: at its least pace of 8 MiB a second, that takes an hour.

The disk is as [the shelf's entry](../design/shelf.md#what-it-costs) expected. Zstandard would reach 26 GB, at the price that is given there, so that stays as it is.

## One partition with 20 million ended runs

`bin/tidewell bench workloads/cold-history.json --nodes 3 --partitions 1`, with 60 s measured in place of 100, on 12 cores, and in turn with `--ended 0`. The fill took 3,020 MiB for each replica,
and the nodes served after 0.6 s. All did 16,230 steps a second, lost under 0.1% to the host, and passed their audits.

| | p50 | p99 | the nodes' CPU, µs a step | the workers' | reads for a new booking | reads a second on the worst loop | a node's memory, MB |
|---|---|---|---|---|---|---|---|
| empty | 12.7 | 23.9 | 135 | 96 | 0.001 | 11 | 759 |
| 20 million | 14.7 | 29.1 | 180 | 106 | 0.004 | 16 | 966 |
| empty | 11.3 | 19.6 | 122 | 89 | 0.001 | 12 | 802 |
| 20 million | 11.1 | 25.1 | 151 | 85 | 0.004 | 18 | 979 |
| empty | 10.5 | 18.1 | 117 | 84 | 0.001 | 11 | 812 |

**The plan was wrong in two ways.** The audit of the 50 million took far longer than we had guessed, and ran on the other 20 cores during the first three runs and part of the fourth. The workers' CPU shows that.
And an audit of 20 million takes 100 s, so the time was up during the third full run, which has no figures. The three pairs must be run again.

**The cliff is gone, and what is left is compaction.** In a profile of a lone node with the 20 million, on crowded cores, compactions into the base level took 15% of the CPU, merging small segments 4%, and the first scrub 2%.
Runs were nearly all of the bytes compacted. Ids are random, so every 16 flushes rewrite all locators in the base level, which may have 256 MiB.

We guessed that a base level of 32 MiB would cure that. Two lone nodes with 20 million ran 1,600 bookings a second for 220 s, side by side on four crowded cores, and were stopped before their audits.
The usual one took 0.64 cores and the other 0.63, which is no gain, so nothing was changed. Each level that is added rewrites the locators once more. The gap is therefore **not mended**.
