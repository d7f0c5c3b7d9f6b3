# The archive: marks and logs in a bucket

**The problem.** With a backup a day, the loss of a region loses up to a day. The aim was 30 s, with keys, streams, jobs and runs at one
instant, a way back to earlier instants, and no new state in runs.

## Options

The figures in this table are a prototype's, with three nodes on one overloaded core.

| option | evidence | verdict |
|---|---|---|
| Frequent backups | Repeats 16 to 64 s apart fetched 9 to 24 MiB of 17 to 75. Replicas share no files, so a moved partition stops all copies until it is fetched whole. | Daily, as bases. |
| Log and marks | About 400 bytes a step, or 200 with zstd; 10 µs to ship and 36 µs to replay. A takeover lost 1.7 s. | Built. |
| Raft learners far away | They stop at unrelated instants, cannot go back, and put the distant link in the core. | No. |
| Old segments only in the bucket | Replicas' segments differ, and reading one would wait for the store. | No. |

## How it works, and why

- **A mark is a backup's cut that ends in a plain proposal.** So it needs no new kind of entry, and works in every served format. Only the leader
  answers, with the digest after that entry. A leader executes every entry, so followers that take rows do not matter.
- **A mark's time is that of the second round**, the median of the leaders' stamps. With the first round's, as for backups, `--at T` could hold a
  write that was sent just after T.
- **`ReadLog` names the term before its range.** Logs that agree on a term at an index agree up to there, so pieces from any replicas fit, and a
  replica of a history that a vouch has given up cannot be mixed in. Disks that were put back can repeat a term, so a mark also has its entries' checksums.
- **Entries of all partitions share packs** of 8 MiB. The prototype wrote an object for each partition and mark, which is 200 writes a second for
  a thousand idle partitions. A pack's name has its mark's number, so a prune needs no rule about age and reads no mark.
- **A base's cut is itself a mark**, made in the shipper's loop, and marks go on while it is uploaded. A first plan matched bases to marks by
  their indexes. That cannot tell apart the histories before and after a vouch. A pin, written before the mark, holds the backup against
  `backup prune`, and counts only if the mark and the backup have the same id.
- **A gap only begins a new stretch.** Its first mark has no packs, and the next base attaches wherever its cut falls. So the first start, a lost
  log, a recovery, a vouch and a restored cluster are one case. A base that is under way at a gap is finished, or a large cluster with frequent
  gaps would never have one.
- **One writer.** `marks/N` is created only if absent, and the same bytes are sent until the store answers. A newcomer first waits for two and a
  half intervals after the last mark, or it could as well be the healthy shipper that loses. A seal for a takeover can be such an object.
- **A replayed backup's id is its base's plus the mark's number.** The catalog can then see that a restored cluster descends from the store.
- **The older log outlasts a raise by a minute**, and not five seconds. With a mark every five, each raise was a race for a gap.
- **`--keep-log` is a flag of the node**, as `--memory` is, since it depends on the disk. A cluster's setting would be logged in every partition.
- **The shipper serves its own metrics.** Noting each mark in the layout would send that to every client every five seconds.
- **The pause shrinks by a tenth after each success.** Going straight back to 25 ms, as first built, fails three attempts for each mark
  wherever leaders are further apart than that. On the crowded machine below it missed 9, 2 and 1 attempts. The figures are from before this change.

## What it costs

`tidewell bench workloads/sprint.json --nodes 3 --partitions 2 --rate 1500`, with and without `--archive local`, in turn. That is 45,000 bookings
of five steps. Everything, SeaweedFS too, shared four cores of a machine with a load of over 100.

| run | stolen | steps/s | p99 to reserve | nodes' CPU for 1,000 steps | shipper's CPU | log | in the store |
|---|---|---|---|---|---|---|---|
| off | 22% | 7,812 | 1,827 ms | 0.173 s | | | |
| on | 32% | 3,884 | 17,695 ms | 0.213 s | 2.58 s | 54.7 MB | 26.7 MB |
| off | 23% | 6,747 | 2,425 ms | 0.185 s | | | |
| on | 28% | 7,410 | 2,867 ms | 0.180 s | 2.32 s | 72.0 MB | 36.7 MB |
| off | 11% | 7,486 | 350 ms | 0.195 s | | | |
| on | 4% | 7,513 | 188 ms | 0.181 s | 1.89 s | 72.7 MB | 37.3 MB |

**With that much stolen, the rates and latencies show nothing**, and the aim of a p99 within a tenth is not shown here. The counts do hold: a step is
about 320 bytes of log, and 165 in the store, and costs the shipper 8 to 10 µs, its start and one small base included. It held 200 to 230 MB of memory. The nodes'
extra CPU is below the noise. At 250,000 steps/s that would be
41 MB/s and 2.5 cores, by proportion. A mark pauses writes for a round trip in five seconds, which touches under 1% of them unless a leader is late.

`tidewell disaster`, at 500 bookings a second, with a split, a move and 20 s of a frozen store, lost 2.9 s and 1,480 acknowledged bookings, of which
792 had been charged. The new cluster took its first step 6.5 s after the loss, and had ended all 17,094 bookings after 9.5 s.

At the full rate of `sprint.json`, on a quiet machine, 835 MB of log took 444 MB in the store, and cost the shipper 10.6 s of CPU and 200 MB of memory. That is 4 µs a step.

**The first shipper raised the p99 by 17%.** It read five seconds of log from all nodes at once, just after each mark, and compressed and synced that
as fast as it could. It now spreads those reads over two thirds of the time until the next mark, though never slower than 16 MiB/s, and does not wait if it is late.
So a mark is stored up to 3.3 s later. [The p99](../runs/peak-and-sleepers-first-runs.md#the-archive-again) is then within the noise of runs without an archive.
Marks every ten seconds would only have halved the bursts' number. Shipping between marks would need packs that belong to no mark yet. Neither was built.

## How it is checked

The simulator makes marks amid its faults, holds them to the check for cuts, and replays each partition from a cut's copy through entries of any
replica, forks included. Twelve seeds compared 103 digests. The planted bug `replay-skips-cuts` is caught by that check.

## Left open

- A replay runs on one machine, with a barrier after each pack. 245,000 bookings in 201 MB of packs took it 36 s of CPU. A standby would have nodes replay.
- A replay passes refused items on from each mark's layout, but only [a trial by hand](../bugs/archive-under-test.md) has had one.
- The shipper of a cluster whose bases keep failing prunes nothing.
- Nothing reads old packs until a restore does.
