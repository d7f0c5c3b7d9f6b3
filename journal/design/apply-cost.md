# What applying an entry costs

Applying entries is a node's largest cost, and it stopped the loop for up to 34 ms. The aims were no pause over
2 ms and half the CPU. **Both were missed.** The two causes of long pauses were found and removed, and the slowest
entry now takes 5 to 6 ms. CPU fell by about a fifth, and it still grows with the store.

## How it was measured

`go test ./internal/core/view/workflow -run '^$' -bench Peak -benchtime 1x` records one partition's log at 3,200 bookings a
second, and applies it to a store on disk with a flush every 32 MiB. An entry has about 40 commands, from five bookings
at each stage. Pushes carry idempotency keys, signals come after 30 to 150 s, and four sessions take turns.
`-log FILE` keeps the log for the next run. Figures are for the second half of a run. CPU is the process's, and
an entry's time is its thread's CPU time.

It leaves out Raft, the leader's reads, the swap's condition, timers that win, and retention. Another partition's
announcements are stood in for by plain appends.

All runs were on 2027-01-04 with `CGO_ENABLED=0` and `GOMAXPROCS=4`, on 32 virtual cores with a load average of **80 to 440**. That
inflates even CPU time: the old code gave 254 to 328 µs on the same log. Compare only what ran side by side.

| 800,000 bookings, side by side | before | after |
|---|---|---|
| CPU, µs a booking | 328 | 254 |
| of that, on the loop | 229 | 166 |
| an entry: p99, p99.9, slowest, ms | 2.5, 3.6, 27 | 2.0, 2.8, 5.8 |
| entries over 2 ms, of 80,000 | 3,511 | 699 |
| allocated in the whole run, GiB and millions of objects | 29.6, 212 | 20.5, 139 |
| peak memory, MiB | 549 | 610 |

An earlier pair, before the last change, gave 257 and 212 µs. The mean entry takes 0.8 ms here, so most of those over
2 ms are ordinary work on a crowded machine: their profile is much like that of all the others.

## The pauses

`perf record` sampled the loop 1,500 times a second, and the samples were matched with the slow entries' times.

1. **The loop was made to help the collector.** The slowest entries came one to three after a `Freeze`, and 54 of 75
   samples in those over 8 ms were in `gcAssistAlloc`. A flush allocates its batch in one piece. The runtime starts a cycle just
   in time for its goal, so that piece takes the heap past it, and then whoever allocates must mark. Now
   `internal/node/collector` puts the goal far off and starts the cycles itself. Samples in assists fell from 133 to 4, and
   the slowest entry of 500,000 bookings from 12.6 to 4.9 ms. Reusing the batch's memory was not built: it would cure
   only this one burst.
2. **The agenda walked over cancelled timers**, for 18 ms, in runs long enough to reach their deadlines. Its scan
   had a horizon of 10 s, but the store looks on to the next live row, however far. Now that scan stops at its horizon
   (`ScanNoFurther`), and on a busy partition the horizon is 250 ms. Other scans still look on, and can meet a long stretch of
   deleted rows once, until a gap records it.
3. **The first entry after `Finish`** opened the new files and read their filters, and took up to 4.9 ms. The flush now does
   that first. The worst such entry then took 2.6 ms in one run, but 4.8 ms in another on a busier machine.

Page faults and the growth of maps were suspects too. Neither stood out.

## The CPU

The profile is flat, and its hot lines mostly wait for memory.

| change | evidence |
|---|---|
| layers in sorted leaves with seven-byte marks (`store/sorted.go`), for a general B-tree (a28f1df) | 273 to 249 µs, side by side |
| one file for each table in a flush | 210 to 199 µs, side by side; 3% over the whole run |
| runs, jobs, commands and others are borrowed (`state.Borrow`) | not measured alone; loading runs was 4.3 GiB of the allocations |
| a session's row is written once for a run of its commands | not measured alone; this benchmark's sessions alternate, its worst case |

Together they took 26% and 30% off the CPU inside `Apply`, in two pairs of runs of `BenchmarkApply` in `internal/core/view`: puts,
appends and queues. Puts alone gained 28%. For appends the difference was within the noise.

Tried and left out:

| | result | why not |
|---|---|---|
| values from 256 bytes on in blob files | 210 against 222 µs. The store's own benchmark at 3,000,000: 137 against 147 µs, and 2,172 against 3,224 bytes written | one live value pins its file, and the cost in space was not measured. **Try this first** for long runs |
| that, with blocks of 4 KiB | 206 against 199 µs | slower |
| that, compacting at depth 4 | 220 against 199 µs | slower |
| huge pages for the heap | 144 against 153 µs | slowest entry 9.0 against 3.3 ms, and it reads the process's maps to find the heap |
| profile-guided build | 147 against 154 µs | measured on the log that made the profile; it needs one from a real node |

I expected decoding and encoding the run's row eight times to be worth a cache of decoded runs. It is 4% of the CPU.
Marking is under 3%, so rows without pointers would gain little either.

What is left, as shares of a whole run: lookups in Pebble 18%, the layers 14%, compactions 13%, allocation 11%,
flushes 7%. Lookups and compactions are what grows. In the store's benchmark at 3,000,000 bookings they were 31% and 22%. Nothing
was run at the 11 million of an hour at peak, where a store may also outgrow Pebble's default of 1,000 open files.

## A second pass, with cold caches

On a real cluster at peak, `Apply` kept each loop half busy, at about 155 µs a booking. A real loop sleeps between
entries and wakes with cold caches, so the benchmark now has `-cold 3`, which writes to 3 MiB between entries.

The machine had a load average of 20 to 40, and two cores differed by more than any change did: one pair of runs on
separate cores showed 107 against 64 µs for a change that is worth 2%. So the builds in each row below **shared one core at
the same time**. Figures are µs a booking on the loop, in runs of 100,000 to 200,000 bookings, one run for each pair.

| change | without | with |
|---|---|---|
| marks for the bounds between leaves, a walk for the marks in a leaf, and keys' memory in chunks (78d9fa3) | 105.6 | 103.2 |
| rows in use are found by hash (since [replaced](rows-in-memory.md)), and a gap answers a read by key (7ed5c14) | 103.2 | 99.3 |
| a step's structs and passing bytes are borrowed (ce46bb0) | 107.9 | 100.7 |
| **all three** | 77.8, 95.2 | 65.9, 84.2 |
| all three, with warm caches | 63.5 | 56.1 |

That is 12 to 15%, and it was not measured on a cluster. I expected far more of the first two, since searching was a
quarter of the real profile. But a row that is found at once must still be fetched, with its key and its value.

What is left is flat: Pebble's lookups were about 15% of `Apply`, and allocation 18% before the third change.

Huge pages, which were tried above with warm caches, are worth as much again. The third of these ways [is now in use](commit-cycle.md):

| way | without | with | its price |
|---|---|---|---|
| mark 1 GiB of the heap's addresses at the start | 69.3 | 59.2 | the loop takes the faults: slowest entry 5.9 against 1.6 ms |
| `MADV_COLLAPSE` after each collection | 64.1, 70.0 | 50.8, 53.6 | a page is out of reach while it is copied, which CPU time hides. 532 calls in one run took over 0.1 ms: the median 1.3 ms, the slowest 17 |
| mark them, and have the collector's goroutine touch 64 MiB ahead of the heap | 64.5, 84.2 | 55.2, 74.1 | about 110 MiB more memory. Its slowest entry was 1.1 to 2.1 ms in three runs and 5.3 in a fourth. |

A radix sort in the flush and three small changes to writes were [tried later, and dropped](commit-cycle.md#later-still-wake-ups-and-what-the-tail-is-made-of).
