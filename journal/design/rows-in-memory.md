# Keeping Pebble, and order, off the loop

After two passes of tuning ([apply-cost.md](apply-cost.md)), `Apply` was still half of the nodes' CPU on `peak.json`, and
its profile was flat. A profile by function could not say which *rows* cost the time. So the store was made to time
every call by table, on 15 real nodes at 16,000 bookings a second, with waits of 5 to 17 s. For one booking on one replica
it made about 26 reads and 44 writes, and they took 75 to 82 µs, timers included, of about 130 for all of `Apply`.

| for each booking | calls | µs | what made it dear |
|---|---|---|---|
| runs | 9 reads, 9 writes | 28 | two of the reads went to Pebble: one for a run that was asleep, one for a run that did not exist yet |
| stored replies | 15 writes, 2 scans | 12 | a scan to find what to delete |
| timers | 2 writes | 8 | 2 µs for each, in sorted leaves, and a scan over cancelled ones |
| keys, streams | 10 reads and writes | 13 | 1.5 µs for each that had a random key |
| idempotency keys | 1 read, 1 write | 4 | Pebble again, for a key that was not there |

Even a row that went at the very end of its table cost 0.6 to 0.8 µs. On these machines a loop wakes with cold caches, so what
counts is how often a call waits for memory, and a sorted structure waits four or five times.

## What changed

1. **A layer is a hash table**, and a row is one allocation with its key and value. That is two waits for a read. A
   table is kept in order as well only once a scan has come to its new rows. The flush sorts the rest, off the loop.
2. **Two scans are gone.** A client uses every number of its session, so old replies are deleted by number. A reader at
   the end of a stream gets its few records by key.
3. **Sleeping runs stay in memory.** A view can say `Keep` of a row, and the flush then copies it to the row cache, which
   grew from 16 MiB for each replica to 384 MiB for a node. The block cache shrank from 128 to 64. The cache now lies
   below the layers and is updated by the flush, so a write no longer touches it.
4. **A table that is often searched in vain gets one filter for all of its files.** Flushes fill it, and replace it bit by
   bit when it is full.

They went in together (bcb8db1), so only the sum was measured.

| | before | after |
|---|---|---|
| `BenchmarkPeak`, side by side on 8 EPYC cores: µs a booking on the loop | 118 | 61 |
| the same: all CPU | 186 | 133 |
| the same: an entry's p99, µs | 1,133 | 599 |
| the same: peak memory, MiB | 606 | 763 |
| on the cluster above: time to reserve p50, p99, ms | 16.5, 38 | 8.4, 18 |
| the same: `Apply`, µs a booking | about 130 | 82 |
| `peak.json`: reads by key from Pebble, share of the nodes' CPU | 17% | 1.5% |

Each is one run. The cluster's first run had the timers in it, and its second also had two other changes, which took a
command from each booking and a commit from each remote step. The last figure is from one partition at its full rate.

## What it costs

- **The first scan that comes to a table's new rows sorts them on the loop.** That took 25 ms for about 40,000 rows, when the change
  log was first trimmed. Now a layer knows its least key, and a scan that stays below it sorts nothing, which covers all
  trimming. A query that needs the order now [builds it a little at a time](heavy-reads.md).
- **The cache is a ring, and does not reuse holes** ([it since does](fewer-rows.md)). It holds about the last three minutes of sleepers at peak. Runs that sleep
  longer, or a node that has just started, read from disk as before.
- **A filter stops at 64 MiB.** A table with over 20 million live keys does without, and Pebble's own filters answer.
- Sorting moved and did not vanish: it is 6 µs a booking in the flush.

## Considered, and not built

| | why not |
|---|---|
| fetching a signal's run while its entry is being committed | it moves the read and does not save it, and timers would need their own way |
| one row for all of a session's replies in an entry | a retry would have to search them, and after (1) and (2) replies are cheap |
| rows from an arena, or reusing the memory of replaced rows | allocation for rows is 7% of `Apply`. An arena pins dead rows, and reuse would end the rule that a value stays valid |
| dropping the order after 16 flushes without a scan (it was in bcb8db1) | it brings the pause back for anyone who scans once in a while |

## Wrong guesses

The two earlier passes took the sorted layers as given and tuned them, for 20% and 13%. The guess behind that was that every table
needs order because the store offers scans. Of the 20 or so tables that a booking touches, a follower needs it for three.
