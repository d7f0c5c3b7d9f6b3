# Measuring state that is larger than memory, and comparing with an earlier commit

## What the disk can do

Random reads with `O_DIRECT` from a file of 2 GiB, twice for 1.5 s each, on the virtual disk of the 32-core machine while others used it.
The file was new, so the host may have had it in its own cache.

| size | side by side | reads a second | p50, ms | p99, ms |
|---|---|---|---|---|
| 4 KiB | 1 | 10,600 and 11,000 | 0.07 | 0.5 |
| 4 KiB | 4 | 16,400 and 22,900 | 0.14 to 0.18 | 0.6 to 1.1 |
| 4 KiB | 16 | 38,700 and 63,100 | 0.21 to 0.29 | 1.1 to 2.1 |
| 4 KiB | 64 | 64,800 and 80,300 | 0.55 to 0.57 | 6.0 to 8.9 |
| 32 KiB | 16 | 25,000 and 41,100 | 0.34 to 0.54 | 1.2 to 2.1 |

`cold.json` wakes 8,000 bookings a second on three replicas that share this disk. Two reads for each are 48,000 a second, which is most of what it has.

## Choices

- **Sleepers are the first bookings of the schedule**, and each draws by itself whether and when it wakes. Waking the first so many would have
  put them side by side in the store. The audit then needs only one new outcome. All times before the first phase count as one, so for those
  steps it sees a second commit, but not a second start.
- **The benchmark evicts the nodes' files**, five times a second. Doing it inside the node after each read would add to the node's CPU, and a memory cgroup needs privileges.
  So nothing stops a node at its limit: the audit fails one whose peak passed it.
- **`read_ms` asks `cachestat` whether a read will reach the disk.** Delaying every read would hold a compaction to one block for each delay, where a real one has read-ahead.
  Reads that bypass the node's file system, or map a file, would escape the delay.
- **Stored bytes come from the replicas' own sizes**, so the harness need not know which files are the log. A new kind of file must be counted there.

One run of `cold.json` in small had 200,000 sleepers, 512 MB, 2 partitions, and 500 wake-ups and 500 bookings a second. It passed its audit, with a p99 to
reserve of 354 ms undisturbed, 5.1 s in the split's phase, and 6.9 s in the wipe's. Reads were the cause of 1,751 slow entries, among 3,210 entries in all. The wiped node took 44 s to catch up.

## The baseline

`tools/baseline` copies `cmd/tidewell` and what it imports from the lab into the old tree. It finds a package of the product that has moved by the end of its path, and
copies one that the old tree lacks. The old `faultynode` stays, since it is bound to the old node's settings, but it gets today's delays and faults.

## The guard on allocations

At first it counted all that was not the worker's as the nodes'. With a third of a core that gave 630 objects a booking, against 380. We blamed replays after
slow waits, but it was mostly pings, placement and the scrub, which go by the clock. They are left out. A slow machine still makes more entries, which the limits allow for.
