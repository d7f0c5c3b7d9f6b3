# What limits a cluster that is behind

All figures are from three nodes on a crowded machine, where they shared six cores with four workers and the harness. They are single runs of `5b758c1e` or a little later, and all passed their audits.
**Nothing here was run at full size.**

## Mended: a near worker got no work for up to 5 s

An overload had gaps of 2.7 to 4 s, and so had `cold.json` after its split. We took those for a partition that reserves nothing. But the benchmark counts a gap for each client of each partition.
A build that named them found 14 over 0.9 s in one burst. All were of one worker at a time, which was in the zone of that partition's leader, while the others were served.

A leader ranks a near worker last while an answer has not been followed by a new claim. A worker ends its extra claims without a word, so it then always has one answer too many, which is forgotten after 5 s.
That costs little while work is handed out freely. But a full [window](window-of-steps.md) leaves nothing for the last, and only far workers had a turn at it. Now all do, once in 750 ms.

| case | a single worker's gaps over 0.9 s, before and after | the longest, s |
|---|---|---|
| `capacity.json`, with 8 s of 20,000 bookings a second | 14, 0 | 4.4, under 0.9 |
| a split with 500,000 sleepers, at 4,500 bookings a second before and 3,600 after | 7, 0 | 4.7, under 0.9 |

That does not change the cluster's rate. The worker still looks late when it is not, and so loses its preference for up to 5 s. To mend that, a claim would have to say that it is its loop's last.

## What a step costs

These are the nodes' µs for a step in `capacity.json`, on three cores of their own, with three partitions. The load was 5,600 bookings a second, or a burst of 20,000.

| | nearly full | in the burst | after it |
|---|---|---|---|
| thousands of steps a second | 28 | 21 | 25 |
| **all** | **91** | **130** | **95** |
| executing | 20 | 26 | 19 |
| flushes, with Pebble's own | 9 | 18 | 19 |
| giving and taking rows | 6 | 13 | 10 |
| the first touch of the growing heap | 6 | 15 | 1 |
| the collector's workers | 2 | 3 | 4 |
| sockets and the log | 12 | 8 | 6 |
| stolen, % | 0.1 | 2.5 | 0.4 |

So the 57 µs of a full cluster on six cores did not show here, and nor did its whole difference. What did show is work that a backlog needs, in many small parts.

- **A backlog doubles the flushes.** A replica flushed or deleted 8.1 rows for a booking. Of those, 2.3 were for its waiting job, and 1.0 were replies. A cluster that keeps up flushes neither.
  A signal that comes before its run also writes that run twice. A profile of a flush has nothing over 2 µs.
- **Rows are taken**, in 95% of the stretches, with no pause and none void. They come to 4.8 kB for a booking.
- **The heap's first touch** is paid once, and took about 1.5 ms a MB on this virtual machine.
- There was no compaction to speak of, and a loop read under 30 rows a second.

| lead | the most that it could save, µs | why it was not built |
|---|---|---|
| Replies probably stay because an older request of their session is refused again and again. The intake could let the oldest in first. | 2 | It changes who is refused, for less than two runs differ. |
| Pebble sorts each flush's batch again. | 1 | |
| A flush could write its files itself, and have Pebble ingest them. | 4 | It is a second way to write, with its own crashes. |

We guessed that followers fall back on executing when they are behind, and that replies' deletions are mostly of rows that never existed. Neither is so.

## A cold partition that is far behind

With a split at a load far over what the cores can do, all clients of a partition also had gaps of 1 to 3 s at once, up to four times in a run. Reads had 0.5 ms added.

- In four runs of five, one came 3 s after the start. Slow entries of that time were put down to `compaction` in the one log that we read. Its cause was not found.
- After the split, entries of 2 s were put down to `reads`. In one run's samples, over half of the loops' reads were of claims that overtook their fetches, and those go side by side.
  But 15% were of the sweep, and 9% of signals' runs, and those go one by one. The signals' came within a few seconds, at up to 320 a second on each replica.

A signal's run is wanted when its entry is logged. But the rows that are read ahead have two generations of 1 to 2 MiB, and in a backlog a store held some 3,000 rows in each, which turned over several times a second.
`AheadRows` bounds only what entries name, and not what their claims want. So the signals' runs are gone by their turn, and an entry reads up to a thousand in a row.

[A patch](../alternatives/look-at-an-entry-again.patch) wants them again when their entry is next. This is one run without it and one with it, at 3,600 bookings a second.

| | without | with |
|---|---|---|
| signals' runs that the loops read one by one, in the whole run | 1,660 | 370 |
| rows that they read side by side, as claims overtook their fetches | 10,100 | 25,300 |
| slow entries put down to `reads`, and their mean in ms | 127, 627 | 174, 287 |
| the longest gap after the split, s | 1.4 | 1.1 |
| seconds until the last booking ended | 65 | 67 |

So the cause is shown, but the patch may only push out the claims' rows in turn, and was not merged. The better cure is probably generations that grow with the node's memory, or that keep the rows of entries not yet applied. [Both were built](../bugs/KO25-fetched-rows-were-lost.md) later.
