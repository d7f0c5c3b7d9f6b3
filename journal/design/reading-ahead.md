# Reading ahead

At `3eb67e4f` the loop read one row at a time, so only 1,850 runs a second woke from disk. A scaled `cold.json`, with 600,000 sleepers,
1,200 wake-ups a second and `read_ms` 0.5, had a p99 to reserve of 2.6 s on 3 crowded cores. The aim is a healthy run with at most 2 reads
for each wake-up on each replica. **That is not shown.** The scaled runs below are not healthy, and no run at full size is recorded here.

## The design

- **Wanting.** `Store.Want` is a hint. A row that no layer, filter, gap or cache can answer for joins the next `Fetch`, which reads its rows side
  by side. Fetched rows wait in two generations of 2 MiB. The end of a flush drops those that it wrote, and until then the layers hide them.
- **Entries.** A leader looks at an entry as it logs it, and a follower once it is committed. The views name its runs, keys, heads of streams, jobs
  and idempotency keys. It waits for exactly the fetches that have those, whoever asked first. In a backlog [its look is put off](../bugs/shelf-under-test.md).
- **Timers and lines** have lookouts, which name rows 250 ms or 512 rows ahead of their readers.
- **Queries** are *attempted*. A read that needs the files wants its row and panics with `store.Miss`. The query waits for the fetch, and begins
  afresh, so none needs code that names its rows. It was admitted for a state that was new enough, and the state only gets newer, so it stays linearizable.
  After 32 attempts the loop reads the rest.
- **Claims.** A waiting claim's reply is attempted too, and one attempt names the chunks of all its runs. A key that the claim asks for is left out if it
  is on disk, and fetched for the step that will ask. Waiting for it would hold up the claim's other runs.
- **Ranges** go only to the block cache. They have fetches and readers of their own.
- **Coldness.** All of this is off until gets spend over 100 µs in the file system. Such time is credit, which each fetch and each name uses up.

## Fewer reads

- A run's row lay in a blob file, so it could take three reads: its key's block, the blob file's index and the value's block. Runs now stay beside their keys.
  Every compaction then copies them: a step wrote 3,672 bytes to disk where it had written 2,757.
- Pebble reserves each batch's size in the block cache. A node of 1,536 MiB had 24 MiB of that, and a flush has up to 32, so flushes threw out filters and
  indexes. The store now lends the cache as much as the batch takes.
- The block cache has 192 MiB for 4 GiB of memory, in place of 64. These last two changes were not measured apart.

## Measured

Three nodes of 512 MiB had one partition, 1,200 wake-ups and 300 new bookings a second. They shared five cores with the harness, on a machine whose load
was 45 to 80. Each row is one run, and passed its audit. Reads are all calls of `ReadAt` on the store's files, with those of compactions, and with those
that the page cache answered. Counting them by their stacks cost the nodes a few percent of their CPU.

| | sleepers | to reserve: p50, p99, ms | worst step's p99, ms | slow entries blamed on reads | reads for a wake-up | memory, MB | stolen |
|---|---|---|---|---|---|---|---|
| entries, timers and lines only | 250,000 | 18, 51 | 34 | 1,211 of 5,017 | not counted | 433 | 0.8% |
| all of the above | 250,000 | 15, 43 | 27 | 186 of 6,237 | 1.0 on each | 418 | 0.4% |
| all of the above | 600,000 | 63, 226 | 140 | 1,602 of 2,050 | 1.8 and 1.9; the leader 3.7 | 436 | 0.1% |

With 600,000, gets took 1.1 reads for a wake-up on followers and 1.3 on the leader. Compactions took 0.6 on followers. The leader made 2,400 reads a second
for the readers of streams, 185 of them on the loop. With 250,000, each loop made under 10 reads a second, mostly the scans of lookouts.
In `sprint.json` at 1,500 bookings a second on one partition, no node's profile had a sample in a fetch or in `Foresee`.

## What failed

- The first test of coldness was a get of over 60 µs. A get on a fresh goroutine takes that long by itself, so followers stayed cold in `sprint.json`, at 7 to 10% of their CPU.
- At first every flush voided all fetched rows, and signals then read theirs again on the loop.
- Ranges at first shared fetches with rows, and were bounded by locators and not by records. One range of a stream is hundreds of reads in a row. That run had a
  p99 of 23 s, though it also shared its cores with a build.
- An attempt can fail without a panic, through `Tx.Lacks`. `Browse` had then moved its query on, and a stream read skipped records. Fourteen plain seeds of the simulator
  missed that, and `SIM_TIGHT=1` found it.

## Still on the loop

- Lists, and gets within a scan. They learn of their rows one by one, so an attempt would begin again for each.
- Short scans: a mailbox, a sequence's next batch, a lookout's own.
- Rows that only applying reveals, such as the run of a claimed job, a cohort, or an old chunk of signals' keys.
- A range, or a row of over 8 KiB, whose blocks have left the cache since its fetch.

A later run counted uncached reads by their stacks, with 300,000 sleepers and 1,000 wake-ups a second. In 11 undisturbed seconds, three nodes made 32,100 in fetches, which is about one for each wake-up on each replica,
and about 450 on their loops. Of those, 307 were the agendas' lookouts, 119 the next batch of an agenda of chores or leases, and 17 cohorts. Lists and mailboxes were not among the most frequent. The p99 to reserve was 17 to 53 ms.
[A later entry](cheap-backlog.md) moves those scans, a mailbox's and the run of a claimed job off the loop.
