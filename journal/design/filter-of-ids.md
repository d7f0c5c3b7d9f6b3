# A new id costs no read

Each new run and each idempotency key is first looked for in vain. A table's filter answered that from memory, but it was one array: it was lost at each restart, took
minutes to come back, and was given up for good at 8 million keys. Pebble's own filters, of 250 kB each, then outgrew the block cache. [The prototype](cold-prototype.md)
measured 4.5 reads and 900 kB for a new booking among 20 million, and 0.03 reads with a roomy filter. It did not save that one, and had 3.2 reads until it was rebuilt.

The roofline is 1.2 bytes for a key at one false hit in a hundred, or 1.6 if all of a key's bits lie in one word, so that a look-up waits for memory once.

## The design

A table's filter is cut into *pieces*, each a Bloom filter of about 32,768 neighbouring keys. A flush makes anew those that are too full or half dead, from one short scan
each, and cuts or joins them as it goes. So a filter grows and shrinks by 90 kB at a time, and any part that has been built is of use at once.

| how it grows | verdict |
|---|---|
| One array, rebuilt at four times the size, as before | Both must be held during a scan of the whole table, and up to 6 bytes go to a key. |
| A chain of ever larger filters | Each look-up asks them all, their false hits add up, and nothing is ever shed. |
| One filter for each stretch of time, dropped with retention | Retentions differ by namespace, and one old run pins a whole filter. |
| A cuckoo or quotient filter, which can delete | A `Delete` does not say whether its key existed. Deleting another key's print would hide a row. |
| Pieces by ranges of keys | Chosen. It costs a binary search. |

Only the first and the last were built.

**The pieces are rows of the store, in the batch of the flush that changed them.** A flush touches nearly every piece, so it writes only a *note* with four bytes for each new key,
and then four times as many bytes of the pieces that have waited longest. The notes that no piece needs go. So a key costs about 20 bytes of writing, and the notes are about a quarter of the filter.

| where it is saved | verdict |
|---|---|
| A file beside the store, written now and then | It needs its own checksums, syncs and proof of age, and snapshots, backups, clones and the scrub must learn of it. After a kill, the keys since then are unknown. |
| Nowhere, with a fast scan at each start | Seconds for 20 million keys, and minutes for a week. Kept for a table of one piece, so small stores write nothing more. |
| Rows | Chosen. |

Why a saved filter is of these rows:

- A batch reaches the manifest in one edit, so a power cut or a checkpoint has both or neither. Damage is found by the checksums that cover all rows.
- Only flushes add keys. The purge deletes, and an anchor restates.
- An older build ignores these rows, and may flush. So each flush writes a list of the filtered tables that begins with its number and its digest, and a list that differs from the stamp is void.
- A key goes unnoted only if its bits are set in a piece that is no coarser than the saved one.
- A clone's first flushes come before its filters are loaded, so that a split does not wait for that. They note each key in full.

**Past the budget**, which is a fifth of the node's memory less its catalogs, all pieces get coarser together. New ones are made denser, and roomy ones are folded in half, which reads nothing. The
words are in arrays without pointers, which the collector does not scan.

**Pebble's filters.** The prototype had none below level 0, for any table. That makes a get of a row that exists read a block in each level. So only a file of a filtered table that has
over 32,768 keys goes without. It gets a filter that says yes to everything, which older builds can read.

## What it gains

`cold-history.json` on one node, with 3 million ended runs and a thirty-third of the caches, which stands for its 20 million. It ran at 800 bookings a second for 45 s, and began
just after the node's start. There was one run of each, and both passed their audits. They shared four cores with tests, and lost 24% and 20% of the machine to its host, so only the counts mean anything.

| | before | with the filter |
|---|---|---|
| reads for a new booking, in the first 5 s | 0.416 | 0.006 |
| the same, in the other 40 s | 0.584 | 0.007 |
| their kB | 110 | 0.1 |
| reads a second on the loop | 249 | 8 |

The second build also had the kept readers, the ring for small rows and other work on fetches. Only the filter keeps an absent id from the files, so the first three rows are its own. The p99 and the CPU among 20 million
have not been compared with an empty partition's.

## Each part by itself

These are Go benchmarks of the store, on crowded cores, so trust the counts. Each ran once, and `BenchmarkFetch` twice.

| part | benchmark | without | with |
|---|---|---|---|
| kept iterators | `Fetch`: µs for eight cached rows among 2 million | 152, 128 | 87, 81 |
| the ring of small rows | `SmallRowsAmongRuns`: look-ups in the files for a truck, of which 0.08 are first reads | 0.68 | 0.20 |
| no deep filters in Pebble | `OldID`: reads for a row among 12 million, with 8 MiB of block cache | 2.02 | 1.03 |
| | their kB | 429 | 8.2 |
| the filter | `NewID`: look-ups for a new id among 2 million, from the store's opening on | | 0.005 |

The build with deep filters had `maxDeepFilterKeys` out of reach.

**Many files.** A week at a fifth of the peak is about 520 GB for a replica, or some tens of thousands of files. `BenchmarkManyFiles` has one row in each, with keys of five bytes, so real manifests are larger by twice a key for each file.

| files | to open, ms | a flush of one row, ms | to list them for a scrub, on the loop, ms | manifest, bytes a file | heap with the caches, bytes a file | open after reading all, of 384 |
|---|---|---|---|---|---|---|
| 1,024 | 37 | 6 | 2 | 48 | 2,982 | 96 |
| 32,768 | 456 | 18 | 56 | 48 | 2,213 | 96 |

So descriptors do not grow. The scrub's listing holds the loop at each scrub's start, and again when the scrub meets a file that has gone since the last. That is left.

**Memory.** The node's peak was 382 MB in the first run of `cold-history.json` above, and 708 in the second. [The collector's share](collector-share.md), which was added at about that time, accounts for as much. Side by side
on one build, the most that was resident was 840  MB with the share and 438  without. The filters took 14 MB in both.

## How it is checked

With `Strict` and small pieces, as in the simulator and the store's model test, the filter is compared with all of its table's keys whenever it is loaded or a piece is replaced. Their budgets
go down to 256 bytes and to one. Every test of a power cut gets each row through the filter that it finds afterwards.

Five bugs were planted for the store's tests: a note that is passed over, one that is deleted too early, a clone without notes, a list of another flush, and a folded piece that skips a note. The last survived
at first, because that test wrote so much that every folded piece was saved again. It has a test of its own. The simulator caught the first at seed 1 and the third at seed 4.

By hand, the store of `c0b31c01` opened a folder with a saved filter of 150,000 keys, found a sample of them, and added 10,000. This build then found a sample of both.

## Left open

- Past the budget, all pieces are treated alike. Where ids rise with time, the old pieces are never asked, and could give up all of their memory.
- A store from an earlier build has no saved filter. It gets one within its flushes, at up to a million keys each.
- A table's pieces change only in flushes that write to it.
