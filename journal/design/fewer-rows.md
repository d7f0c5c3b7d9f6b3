# Fewer rows, and what the rows really cost

`Apply` is 37 to 50% of the nodes' CPU, and a booking writes about 50 rows on each replica. The plan was to write fewer, for 30% of
`Apply`. **That was a wrong guess:** the numerous rows are the cheap ones. What did cost much at peak was reading sleeping runs from
disk, and that is mostly gone. The aims of three quarters of the nodes' CPU, and 1.7 times the steps from one partition, were missed.

## How it was measured

A node wrote down the entries that it applied, and a throwaway test applied them again to a store on disk. There were two logs: `sprint.json` with 95,000
bookings of one partition in two, and `peak.json` with 1,024,000 at one partition's share of the rate. The machine was a crowded Xeon, so
the builds in one comparison **shared one core at the same time**. Even so, we would not trust a difference under 2%. Figures
from clusters are from three nodes on 8 EPYC cores, with two or three such clusters running side by side. All were taken on 2027-01-05.

For one booking in the first log, which also holds about one put for each booking, to stock the trucks:

| table | writes | bytes written | reads by key |
|---|---|---|---|
| stored replies, and sessions | 15.8 | 770 | 3.4 |
| runs | 7.5 | 4,414 | 7.5 |
| jobs, with their tickets and lines | 5.2 | 646 | 2.5 |
| keys, and their changes | 4.2 | 198 | 5.2 |
| holds, and leases | 4.0 | 138 | 4.6 |
| deadlines and chores | 4.0 | 143 | 0 |
| tickets and lines of woken runs | 3.3 | 141 | 2.1 |
| streams | 3.1 | 357 | 1.0 |
| listings and cohorts | 3.0 | 112 | 2.0 |
| outbox and inbox | 2.2 | 240 | 0.4 |
| idempotency keys | 1.0 | 48 | 1.0 |
| head and census, at 3.3 bookings an entry | 0.6 | 30 | 0.3 |
| **all** | **53.9** | **7,237** | **29.9** |

It also makes 116 allocations. At peak, 11.7 rows and 1,950 bytes of each booking live long enough to be flushed.

## Kept

**The row cache rescues rows that are still in use** (73e1918). It is a ring, and a run that slept until its timer fired, after 180 to 200 s, had been
overwritten by later runs, most of which had already woken. So timers read their runs from disk, on the loop of every replica. Now a flush
moves such records out of the ring's way, up to three times each. The cache takes no more memory than before. A larger one was not tried.

| `peak.json`, one partition, one run of each side by side | before | after |
|---|---|---|
| reads by key from Pebble, s in the profiles of three nodes | 5.02 | 1.30 |
| rescuing, the same | | 0.27 |
| nodes' CPU s for 1,000 steps | 0.1177 | 0.1095 |
| workers' CPU, as a control | 0.0606 | 0.0609 |

It does not help once more runs sleep than the cache can hold. A flush then copies a record up to four times in place of once, which was not measured.

**A small layer drops its order between scans.** One scan of the stored replies, ever, made the store keep that table sorted for good. Now a layer with at most 2,048 rows
gives its order up after 8,192 writes without a scan. It takes it up again if it grows past 4,096 rows, so no scan has to sort more than those.
On the peak's log that took the loop from 58.3 to 56.3 µs a booking, and the sorted leaves from 5.4% to 2.4% of `Apply`.

## What leaving rows out could gain

Each of these builds simply left the work out, and so was wrong. No real design could gain more. The figures are µs a booking on the loop, for the first log.

| | with | without |
|---|---|---|
| all stored replies, 14 of the 54 writes | 91.9 | 89.1 |
| the digest | 91.9 | 90.2 |
| holds | 91.9 | 93.3 |

So answering retries from the run's row, or packing replies into one row, would gain less than 3% of `Apply`, and neither was built. These rows are written and deleted
within milliseconds, in small tables that stay in the processor's cache. Time goes to the rows that are touched seldom: a run that wakes, a key,
a stream's head, a timer's place in its table.

## Tried and removed

| | result | why not |
|---|---|---|
| A table-driven decoder that borrows its messages, a digest of the caller's bytes in place of the row's copy, and keeping written keys in the row cache, all in 5d03d93 | 93 to 67 allocations, and 56.3 to 54.8 µs on the peak's log. On clusters, nodes' CPU changed by -2.7, +0.9, -2.1 and -2.4% | About 2% does not pay for a second decoder in unsafe code, which must agree with the one by which rights are judged |
| that decoder, and borrowing results and lists too | 110 to 48 allocations, and 60.9 to 60.2 µs | borrowing and clearing cost about what allocating does |
| rows cut from chunks of 32 KiB | 76.5 to 74.9 µs | one live row pins its chunk |
| a layer that begins with its predecessor's size | 76.5 to 76.8 µs | no gain |
| loading a row's slot before hashing for the digest | 72.1 to 72.2 µs | no gain: the wait only moves |
| a profile-guided build, from real nodes' profiles | 47.9 to 46.5 µs. On clusters, nodes' CPU changed by +0.5 and -0.6% | no gain on a cluster |
| followers apply every 100 ms, in place of 20 | `Apply` fell by 8% in two runs, and the nodes' CPU changed by +3.2 and -0.8% | no gain in all, and stale reads get older |

Only the first is in the history.

## Not built

| | why not |
|---|---|
| no rows for a job that is pushed and claimed in one entry | Pushing and taking are together 6.5% of `Apply`, and not all of that could go. Every other use of the queue, and every savepoint, would have to know of such jobs |
| a run's input in a row of its own | It saves copying, but adds a row to flush, compact, read and delete |
| a step that carries the wait after it | It would save one command in six, in workers too. But the code must then run on before the step's outcome is known, in both SDKs |
| followers take the leader's rows, and do not execute | **This is the only large saving left:** followers' `Apply` was 27% of the nodes' CPU with two partitions on six nodes. But digests would no longer compare independent executions, so a leader's damage would spread. It does nothing for a leader's loop |
