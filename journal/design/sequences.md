# Sequences

A booking's job, its tickets, their followers and its messages are deleted within milliseconds. As rows, each still cost a key, a hash probe,
a copy and a sorted insert, and the same again when it went. The [object table](object-table.md) does not help, since these rows are found by their order.
A *sequence* (`internal/core/view/state/sequence.go`) stands in for all rows with one prefix. Lines, jobs, the four agendas and the outbox are sequences.
The heads of lines and the counts of queues are objects. The rows are those of format 5, except for [lone jobs](deep-queues.md).

## The design

- **In memory** a sequence has its *fresh* rows, which the store lacks, and all of the store's rows in one *known* range. A scan that leaves that range
  lengthens it by a batch, of 4 rows at first and up to 256. A scan that begins elsewhere moves it. An owner that knows a range to be empty says so, and then nothing is read.
- **Deleting** a fresh row only unlinks it. Any other deletion goes to the store at once, unread.
- **Undo** goes through a log of the item's changes, from the last. It works by keys, so a write-back in the middle of `Atomically` does no harm.
- **Work and the digest** are counted at each call, from its arguments. Loads and write-backs count nothing.
- **Write-back** is spread: a row goes once 2,048 have come after it in its table, or fresh rows take half of the table's memory. The store asks for the rest, as for any overlay.
- **Lasting rows** are written back when their item ends. A sequence learns whether its rows last, and keeps one in 31 fresh to notice a change. No result depends on that.
- **Memory.** A table may take an eighth as much as its replica's objects, up to 1 MiB, on top of those. Its room for later rows is [bounded by four times that](../bugs/spare-rows-of-many-partitions.md).

## What each change gains

All were measured on a crowded virtual machine. Instructions are Cachegrind's, from one run each.

| | before | after |
|---|---|---|
| Sequences alone: a push, then a pop with its ack, in a short queue (`BenchmarkDrain -depth 100`), one run | 5.1 and 5.6 µs | 5.4 and 6.0 µs |
| With lone jobs, and counts as objects: the same | 62,800 instructions | 45,600; 4.5 and 4.9 µs |
| Abbreviated places, and one search for a read and its write: the same | 45,600 | 43,600 |
| With those, lasting rows at once: the CPU of lines, jobs and sequences in a booking (`BenchmarkPeak`, 500,000, in turn) | 6.1 and 6.0 µs | 5.0 and 4.8 µs |
| the same: entries over 2 ms | 17 and 17 | 3 and 5 |
| Prefetching the next spare row and the store's slot: their share of apply, with `-cold 24` | 22 and 19% | 19 and 19%, which proves nothing |

In `BenchmarkPeak`, a push fell from 2.1 µs to 1.6, adding to a line from 1.9 to 1.0, and taking from one from 2.0 to 0.8. Those two profiles were not taken
in turn, and the second had flat decoding and runs as objects too. The code of lines, jobs and sequences runs about 11,000 instructions for a booking,
without the copying, hashing and encoding that it calls. The prototype ran 43,000 for all of apply, so this is perhaps twice what it need be.

## Wrong guesses

- **That a short queue would gain by itself.** It lost a little. Each job has a random route, and so had a line, a head and two sequences of its own.
- **That delay is free for a row that lasts.** By its write-back it had left the processor's cache, and that was 40% of these parts' time in a booking.
- **That a deletion could wait for the end of its item.** It had to be applied before any read of its table, and its row read first, in case of an undo.
  We took that to be rare. A pop from a deep queue did it for every job, which was half of the loop's time. The store now undoes a deletion without the row.

## Options that were only reasoned about

- **Jobs as objects** would spare about 1,600 instructions of encoding and decoding. But a job's strings must be copied out of its command anyway, and its struct
  is copied at each edit. As a row of a sequence it allocates nothing.
- **A heap or a wheel for timers** does not give the order of flows and keys, or the removal of one timer, without a second index.
- **Several known ranges** would spare a late flow and the main scan a search of the store each in every entry. They made those before, too.

## What is left

- A timer that is canceled after a second is written to the store's memory and deleted there. In `sprint.json` at full size, write-backs and such deletions were 7% of apply.
- A query that scans a table of sequences writes it back, and a sweep empties it for each row that it deletes.
