# The check from outside learns format 7

This check is of `d23eccfe`, by a reader who had written none of the product. **It found one broken promise, D144:** with nodes of format 5,
[a transaction on two busy keys failed](../bugs/several-turns-before-the-raise.md). The same reader fixed that in `d995a403`. No record shows lost data or a wrong answer.

[The promises](../../verify/promises.md#added-with-format-9) from D145 on are new. R is the second recorder, which is not in this repository.
[The patch](recorder-format-7.patch) applies in its folder, after [that of the last check](verification-of-format-6.md).

## What was run

In all, 1,678,776 requests succeeded. Six runs at a time shared ten cores, and the machine's load average passed 140. Faults include operations such as moves and backups.

| run | seed | successful requests | result |
|---|---|--:|---|
| `verify`, 36 drills | 1299400 | | 37 rows held. |
| `verify`, with a clock an hour slow | 1299401 | 104,700 | 80 rows held, with the drills `poison` and `lasting-disks`. |
| `verify`, secured | 1299403 | 54,835 | 77 rows held. |
| `verify`, vouches and traps | 1299404 | 66,942 | 71 rows held. |
| `verify`, wiped, old and damaged disks | 1299410 | 151,630 | 61 rows held. |
| R, plain | 1299409 | 26,269 | It held through 16 faults, and caught all 29 planted lies. |
| R, hasty with a codec | 1299415 | 18,820 | It held through 55. |
| R, ext4 | 1299412 | 23,151 | It held through 52. |
| R, two recoveries | 1299413 | 70,759 | It held through 28. |
| R, TypeScript | 1299416 | 33,887 | It held through 25. |
| R, an upgrade from `3eb67e4f` | 1299414 | 72,489 | **One transaction failed as `invalid`**, amid 26 faults. |
| R, new: an upgrade with steady appends and long runs | 1299408 | 159,174 | **The same**, amid 24. |
| R, new: damaged segments, and long runs | 1299402 | 230,109 | It held through 9, and caught five new lies. |
| R, new: segments and long runs on ext4 | 1299405 | 171,253 | It held through 20. |
| R, new: files kept out of the page cache | 1299406 | 141,413 | It held through 23. |
| R, new: 8,000 appends a second, for the beat | 1299407 | 326,962 | It held through 15. |
| R, new: Python | 1299411 | 26,383 | It held through 54. One of its two clients was in Go. |

After the fix, both upgrades held with the same seeds, with 76,341 and 138,791 requests. The bug showed once in a round, so its own test is the better evidence.
The beat's run was also repeated then, with five cores to itself, since leaders had hardly got on the beat. It held, with 487,862 requests and 17 faults.

A last round of 20 s, seed 502, had workers without `Observe`. It held, with 10,007 requests and 12 faults. That mode is only an addition, since it cannot judge when a step began.

Trials on earlier commits had no complaint: `verify` with damaged disks, and R plain, with Python, with damaged segments, on the beat, and with cold files.

## Changes to the checks

`verify` is unchanged, and R needed only the number of the format. No judgment was loosened. R now also complains if `debug state` fails, and has these additions:

- A client appends at a fixed rate, and reads old records. Each record carries its own hash. Every answer, read, backup and restore must agree on each offset.
- One fault flips a bit in a stopped node's segment, cuts it or deletes it. Another flips a bit under a running node, and then starts a backup, split, move or resize.
- Such a round ends with two backups under load. The first is deleted, and the second restored.
- Some runs take 66 steps and then wait, while signals and controls reach them. The old judgments of runs apply.
- A Python client writes the same record as the others. A request that it cancels counts as having an unknown outcome.
- No node may have a segment before the raise.

## What the faults reached

R takes a table for a segment if its first key has their prefix, and looks at each node twice a second. The figures are from the first table's runs, unless they say otherwise.

| part | how we know |
|---|---|
| segments under faults | 305 of R's 347 faults began while their node had segments, or some node if they had no one target. Among them were 33 real power cuts, 18 splits, 8 moves, 10 wiped disks, 12 old ones, 7 full ones and 6 with I/O errors. |
| damaged segments | Three faults were aimed at one, and five more in the trial. The trial's logs show each of those found, once by a backup that then began the partition again. Other damage picks any file, and we did not note which were segments. |
| rewriting | Over 600 segments were replaced by one that was at least a third smaller. |
| backups and restores | The five steady rounds restored 776 segments, of which 412 were hard links into a backup that was then deleted. `verify` with damaged disks had 333 in its backups, and 51 in its restored cluster. |
| the beat | The clock's goroutine exists only while a leader follows it. It was in 5 of 667 dumps of three nodes' goroutines. In the repeat it was in 86 of 459, and as many had resting clients. The one partition's leader can give about a third at most. There, 12 faults came within a second of such a dump, among them a reboot and three stops of that node. |
| reading ahead | With cold files, 15 lives of nodes had `Fetch.Read` in their profiles of allocations. |
| staying runs | 963 waits of long runs took over a second within one call. After a replay, a wait ends at once. |

## What was not judged

| promises | judged | not judged |
|---|---|---|
| D145, D147 | by R and `verify` | Segments of more than a few MiB. The expiry of runs and changes from segments. No crash was aimed at an ingest or a rewrite. |
| D146, D148 | by R | That no backup shares files before the raise; `--full`; damage to a shared file. |
| D149 | by digests and answers | State larger than memory. **The cold run is weak:** on `fcaff047` it missed a known bug, by which a read that waited for its rows skipped records. |
| D150 | by R | The 3 ms; a real power cut on the beat; many leaders on one clock. Most runs were never seen on the beat. |
| D152 | by R | The status of such a run, its eviction, and the five minutes. |
| D156, D158 | by R | Python's consumers, groups, scans and codec; TLS; recoveries and upgrades. |
| D151 | by one short round | A worker with `Observe` carries no waits, and those of `verify`'s load and of all other rounds have it. We did not count the waits that were carried. |
| D153 to D155, D157, D159 | not at all | These rest on the project's own tests. |

The gaps of [the last check](verification-of-format-6.md#what-judges-the-new-promises) remain. Upgrades had only the new Go SDK. Of `verify`'s rows, no run checked 1b, or 12c with its drill `wave`.
`make chaos` was not run. Nothing here is about the peak rate, or several machines.

## Seen in passing

A split flushes five times a second, and each flush can now write segments. In the trial, a partition of 8 MiB had 706 files after two splits. A scrub counts each read as at least 32 KiB,
which is the likely reason that damage there took 26 s to find, and 40 s more until its replica was given up. No promise names a time.

## After the last fixes

All 18 jobs were repeated on `6ca50d93`, on 32 cores and with seeds from 1485900. All held, the job without an observer among them.
