# The window and the Go worker's pace under test

An independent test tried [the window without its entries in flight](../design/window-and-commits.md) (`99031eef`), the worker's claims beside a line (`ef3af41d`), and the changes to far workers' turns and reused buffers that followed.
**Nothing was lost, and no answer was wrong.** It found one collapse, one price and one gap. All runs were small, on twelve cores shared with other work, so only pairs that ran side by side compare.
The benchmark's runs lost under 1% to their host; the others did not measure that. "The old window" is the same tree with `window.go` from before `99031eef`.

## Mended in part: a backlog of large sleepers deposed its leaders

12,000 sleepers have jobs of 8 to 24 kB, and 300 wake each second beside 300 new bookings. Three nodes of 768 MB have three partitions, a read takes 1 ms, and all workers pause for 10 s.
This is very likely [the stall that was not explained](../runs/hard-traffic.md#not-explained-a-stall-among-large-sleepers). Each cell has the leaderships lost, the longest gap in seconds, and the steps a second. Every run that ended passed its audit.

| pair | the old window | the new | with the first fix | with both |
|---|---|---|---|---|
| 1 | 0, 2.9, 2,079 | 4, 5.9, 1,580 | | |
| 2 | 0, 1.2, 2,075 | 14, 9.9, 967 | | |
| 3 | 0, 3.3, 1,744 | 9, 11.9, 755 | | |
| 4 | | 14, 22.7, 733 | 0, 3.4, 1,240 | |
| 5, beside other tests, and stopped by hand | 5 | | 8 | |
| 6, beside other tests | 3, 11.9, 1,320 | | | 2, 5.2, 1,064 |
| alone | | | | 0, 0.6, 2,079 |
| 7 | | 0, 2.2, 2,050 | | 0, 1.5, 2,077 |
| 8, beside other tests | | 5, 7.5, 1,220 | | 1, 1.7, 1,744 |

One more pair was void, since the test's shell hung up on its paused workers. The fixed builds also have three later changes to the reuse of memory.

**The cause.** A row of over 8 KiB is fetched only into the block cache. Four entries' claims had their inputs fetched at once, and the loop then read most of them again, one by one: 92 a second against 16 with the old window.
That they had pushed each other out is inferred. Entries waited for reads for up to a second, and the followers elected another leader. Claims that were sent again were then logged as plain commands, whose replies were always read on the loop.

**The fixes.** While 128 rows are on their way for claims, further claims wait for those (`TestTheChunksOfABacklogAreFetchedForAFewClaimsAtATime`). A plain claim waits for the disk as a parked one does (`TestAPlainClaimCostsTheLoopNoReadOfAChunk`).
Both tests fail without their fix. The 128 is about one full claim, and no other number was tried. A claim that needs no read can now wait behind those that do.

**What is left.** On starved cores the loops still read 35 to 75 chunks a second, and more payloads of jobs, so leaders can still be lost, as with the old window. To keep large rows that were fetched needs a budget in bytes.
`TestLargeFetchedRowsOutlastTheBlockCache` showed those reads, until [that was built](KO25-fetched-rows-were-lost.md). Its twin, whose rows are one byte smaller, passes.

**A second reader** found no sequence in `a30cbbe0` that answers wrongly, gives a run to two workers, or leaves a claim unanswered. A reply that has waited is made from the newest state, so it leaves out
runs that have left their hold, and is `lease_lost` after a split took one. Claims wait in their order, and only behind a fetch that is under way. A deposed leader drops them with its links, and nothing waits in format 5.
Plain and repeated claims now get keys and turns too. Such a key may be guessed from a write that is already applied, which costs a conflict. A turn for a caller that has gone holds up its key for 250 ms.

**The commit weakened one bound.** A claim that waits reads nothing, so `claimRepliesWork` did not count it, and `finishClaims` had no budget. We took `TestCopiesOfAClaimWhoseRunGrowsInTheirEntryGetOnlySoManyBytes`
to a slow disk, and put a claim of 128 cold runs first in the entry. The 200 copies then got 100 MiB, against 31 with the earlier `leader.go`, and 32 without that claim. It costs the leader time and memory, and was not tried on real processes.
It now has the same budget, which `TestCopiesOfAClaimThatWaitBehindABacklogGetOnlySoManyBytes` shows.

The commit also gave a repeated claim prefetched keys, so `TestAClaimBringsKeysThatItsStoredReplyDoesNotHave` failed with it, though the package's tests had been reported as passing.
Such a claim gets none again, and that test is unchanged. Both fixes came after the last timings and the independent checks.

## A price: a hog's neighbours wait longer

Three nodes share one core. One namespace starts 20,000 runs of 40 commits, and 400 or 200 more a second. These are seconds, with the old window and the new, which swapped cores for the second pair.

| in another namespace | first pair | second pair |
|---|---|---|
| runs of two steps, p50 | 0.5, 1.9 | 0.6, 1.3 |
| runs on a busy key, p99 | 3.2, 31 | 3.7, 5.8 |
| runs under a limit of 5, p99 | 18, 68 | 14, 46 |
| the hog's whole load | 112, 128 | 86, 90 |

Every command waits for the entries in flight, and each of those may now hold a window. Nobody starved.

## The worker's pace

One processor had half as much again to compute as it could, in runs of 40 steps. The p50 of one-step runs and of wake-ups beside them was 31 to 46 s before `ef3af41d`, and 6 to 13 s after it.
With shorter steps for 200 s it was 8 to 9 s before and 6 to 7 after, but 331 long runs ended against 422, since more were begun. A few runs still wait for over a minute at the bottom of the line.
[Commits that are shorter than a time slice](ST1-a-go-worker-never-gets-through-a-backlog-of-computing-calls.md#code-that-is-shorter-than-a-time-slice) escape the pace, before that change and after it.

## What held

- A checker of its own, in three runs: a hog and a small namespace, each with a busy key, sleepers and a limit, in three zones. Nodes were killed, paused and wiped, a majority froze, a partition split, and workers died and froze.
  Each of 2.9 million steps left one record, in order, no two runs got one value of a key, and no limit was passed. Followers always took rows in two of them.
- The benchmark's audit, in overloads with 20 ms between zones, sleepers, a split, slow disks, a dead leader and a cut one, with Go, TypeScript and Python workers. Also with nine workers, a frozen zone and a power cut of all, and with jobs of up to 40 kB under TLS.

## Changed tests

A reader who wrote none of them judged these.

| test | verdict |
|---|---|
| The five of `window_test.go` | As strict, for the new rule. Their counts are still exact or within one claim, and the one range has doubled with the room. Of 13 faults planted in both versions of `window.go`, the old tests and the new catch the same 12. Neither notices if queued steps take no room. |
| `TestSurveysShareTheBoundOnOpenFiles` | Stricter about descriptors, but it no longer bounded Pebble's handles, which rationing would hide. It now does both. |
| The test of clones' digests in `205d8582`, replaced by `TestCloningLeavesTheDigestAlone` | Stricter as a test, since it runs the whole clone. The digest now says nothing about clones, but the audit is unchanged and compares all replicas' rows. No unit test shows that two clones have the same rows. |
| `saved_test.go`, `script_test.go` | Stricter: more commands, sleepers and an archive. |
| `TestTheReferenceIsCurrent` | As strict: the page must still equal what is generated. That has fewer examples. |
| `notes_test.go`, `headroom_test.go`, `receive_test.go` | As strict. They follow a new argument, or add a case. The others only gained tests. |

## Not followed up

- Python workers drained a busy key at about 30 commits a second with 20 ms between zones, which is about one for two round trips. Go's and TypeScript's did not show that. It was not compared with the old window.
- Values of megabytes on reused buffers, a worker in a small container, and a partition that stays dead through an overload were not tried.
