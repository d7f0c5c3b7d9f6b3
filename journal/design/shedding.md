# Shedding the other half of a split

Both halves of a [split](splits.md) begin with all rows. Every replica used to sweep all of them on its loop, and loaded each foreign run to uncount it.
At `3eb67e4f` that took 154 s for 5 million runs, at 35 times the p99. With history in segments, a partition can be a thousand times larger.

## The options

Only the last was built.

| option | for | against |
|---|---|---|
| A slower sweep | It is simple. | A prototype with 32 rows for each entry did not lower the p99. A week of history would take days, and each share waits for a cold disk. |
| A range of slots first in each key | A split is a range deletion. | Every row of format 5 would have to be rewritten, and every scan would merge ranges. |
| Counts for each range of slots | No recount. | A split can come at any slot, and every step would write more rows. |
| Dropping rows in compactions | No tombstones. | Pebble has no compaction filter. |
| **Hide at once, purge in the background, and let the leader recount** | The loop pays for no foreign run, timer, key or record. | The leader reads the live runs once, and counts are too high until then. |

## The design

A table is one of four kinds, and is swept unless it says otherwise.

| kind | tables | what happens to foreign rows |
|---|---|---|
| `Dropped` | keys, streams, records, deadlines, chores, idempotency keys, chunks, past runs, old signal keys, and the lists of runs | `Store.Shed` hides them in the first entry after the fork. That is one write to the digest. |
| `Recounted` | runs | The leader reads them off its loop, and logs what they add to the census and to each cohort, 256 sums in an entry. The last of those sheds them. |
| `Expiring` | changes of keys | They are trimmed with the half's own, after the watch window. |
| swept | jobs, lines, sessions, mailboxes, children and the rest | As before, but 128 rows in an entry with commands, and an entry of its own only every 5 ms. The leader scouts each stretch off its loop, and the entry names where that ends. |

- **Hidden is deleted**, for gets, scans and work. So replicas agree however far their purges have come.
- **The purge** begins when the flush that holds the slots is durable. It reads only keys, writes tombstones, and compacts each 256 MiB that it has passed. Each flush saves how far it is.
  It deletes locators without reading a segment. The collector then removes or rewrites whole files, as after any deletion.
- **The recount** passes over locators too, since an ended run counts for nothing. Foreign rows never change, so every leader finds the same sums. The state has only the key of the next count,
  and deductions that do not begin there are ignored. A new leader reads the rows again.
- Nothing is shed in the fork's own entry, since both halves begin with that state.

## Measured

This is `cold.json` in small: three nodes of 512 MiB, one partition, `read_ms` 0.5, and 1,000 wake-ups and 1,000 bookings a second. Each row is one run, with priority on 32 crowded cores
and a shared disk, and passed its audit. Under 0.4% was stolen. The first two counted reads by their stacks. The old code was not run beside them, and nothing was run at full size.

| | sleepers | gap, ms | p99 to reserve before, ms | in the split's phase | the child's first entry, ms |
|---|---|---|---|---|---|
| shedding and the recount | 300,000 | about 220, from the logs | 17 to 53, by the second | 184 | 173 |
| and a child that has its parent's filters, and waits for no compaction | 300,000 | 208 | 48 | 1,004 | 583 |
| and the scout | 150,000 | 62 | 22 | 717 | 197 |

**The gap is within 0.5 s, but the p99 misses its bound of twice the undisturbed.** In the last run, two seconds at the fork and two more had a p99 of 280 to 940 ms, and the other nine had 22 to 59.
The child begins with no cached row, no cached block and no open file, and a level 0 that the flushes before the fork have made deep. The later spikes were blamed on the disk, where six replicas were compacting.
In a profile of the second run, compactions and flushes were 27% of a node, fetches 22% and apply 10%. To try next: let the child take over the parent's cached rows, and flush less eagerly before the fork.

## Traps

- We took the tables that were left to the sweep for small. Each started booking leaves a deleted job and deleted tickets, and one share stepped over all of them: 900 reads on the loops, and half a second.
  Replicas differ in their tombstones, so only the leader can bound that. On three cores, an early run had a half that stood for 5 s. That was this, or the child's wait for a compaction.
- A tour for a second split also saw the runs that the first had shed, and deducted them twice. A test of children under repeated splits found it.
- The first plan left agendas alone, since a foreign row is dropped when it comes due. But it would have used up its flow's retry budget.
- The change log is one series with rows of all slots, so a locator's key does not say whose rows it has.
- The list of troubled runs looked small, but has every run that failed or was terminated.

## What is left

- `day.json` was not run with `--split-bytes` at 1 GiB. By arithmetic, its 7.7 million bookings leave each of five partitions about 215 MB that count. A real week still splits for those 140 bytes a booking.
- The sweep of a deep queue still grows with its jobs, and takes longer than before.
- If nearly all of a range went to the other half, one scan on the loop may step over all of it before the purge has. That can be a recheck after a recovery, a bulk action, or a new default retention.
  Such a scan reads no segment, and a bulk action on one route searches only where that lies.
- A raise of the format in the middle of a sweep leaves the few foreign changes that a trim had already passed.
- Each segment is about half dead after a split, which is just where the collector begins to rewrite. So about half of them are written again, in the background.
