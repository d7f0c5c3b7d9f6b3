# The object table

Apply ran 218,000 instructions for a booking on each replica. Every use of a row built a key, searched the store, decoded the row, and
encoded, copied and hashed it again. The object table keeps busy rows decoded under `state.Tx`, and commands change them in place.
Keys, the heads of change logs and of streams, [runs](run-objects.md), leases, cohorts and the census are on it. The rows are the same as before.

## The contract

```go
var heads = state.NewKind(Heads, state.ByName, sumOfHead)

o := heads.Get(tx, tx.ID(name)) // whether or not it exists; valid until the next Enter
o.Edit()                        // keeps a shallow copy
o.Value.End++
o.Save()                        // or o.Delete()
```

- **Reading.** A hit builds no key, decodes nothing and allocates nothing. A miss reads the row, and its absence is cached too. Within one item, every `Get` of an ID gives the same object.
- **Changing.** Assign to fields and append to slices, but never write to what a value already points to. So an undo restores the header and the body's length, and a reply may keep an object's bytes.
  A value must not point into a command, `Scratch` or a borrowed struct.
- **Undoing.** A failed `Atomically`, or a panic within it, takes back its edits. A `Save` needs an `Edit` within the same `Atomically`. An edit that is never saved is dropped at the next `Enter`, and no row ever shows it.
- **Work.** `Get`, `Save` and `Delete` count what reading or writing the row would, hit or miss. Write-back counts nothing.
- **The digest.** `Save` folds in the key, the row's size and the kind's sum. Write-back leaves the digest alone. Rows that are written directly are folded as before, so `view5` is unchanged.
- **Write-back.** The table is the store's `Overlay`. The store itself asks for a table's changes before a scan, a direct read or a direct write of it, and for all of them before a flush or a clone.
  So no caller can forget to. Each item ends by writing back a table's oldest changes beyond 256 KiB, which bounds that pause: `BenchmarkWriteBack` took 1.7 ms for 512 KiB of the smallest objects, on a machine with several times more work than cores.
- **Direct writes** are for the sweep of a split. They may not come within `Atomically`, and they make every object of the table read its row again.
- **Memory.** A row is cached at its second miss. At the first it is a *visitor*, which is written back and dropped when its item ends. Clean objects are evicted between items, with a second chance, from the table that has most.
  A node's objects may take an eighth as much as its cache of rows, in equal shares for its replicas.
- **Lives.** A kind that is `Living` has no visitors. Its values say when they are active, and any other is written back and dropped when its item ends. It may have an index, which only write-back maintains.

With the tag `keelson_invariants`, each object has a checksum, which catches a change without `Edit` and a write through a pointer.

## How to convert a table

1. Choose the value's type. It needs the three methods of `state.Row`, and must write the same rows. A generated message does if its nested messages are only ever replaced.
   A run's are changed in place, so it needs a flat struct with methods of its own. `diary` in `object_test.go` has that shape. Clip the slices that a decoder takes from its row: an append would otherwise write into the row.
2. Declare the kind, with a function from an `ID` to its key. No two IDs may give one key. Leave the namespace empty for a table that has none.
3. Write the sum from the header's fields, and from `now.body[len(before.body):]` for a body that only grows.
4. Replace `Load` by `Get`, put `Edit` before the first change, and replace `Save`, `Create` and `Delete`. Edit again after any call that may have saved the same object, such as a local message.
   Code that changed its own copy of a row without saving it must now make that copy itself.
5. Make sure that a saved value behaves like a decoded one: no field that the row lacks unless it is derived from the row, and no empty slice that is told from nil. The fuzzer's twin, which has room for a few objects at most, finds the difference.

Scans and queries over rows need no change.

## What it gives so far

Cachegrind counted the whole process, with the benchmark's own work and its flushes. Each figure is one run, and two runs with the collector differed by 0.7%.

| | instructions before | after | allocations before | after |
|---|---|---|---|---|
| a booking of `BenchmarkPeak`, the first 100,000 | 241,300 and 243,000 | 240,600 | 85.1 | 83.3 |
| the same with the collector off | 224,400 | 221,200 | | |
| all of `BenchmarkBooking` for 1,001 rounds, collector off | 23.72 billion | 23.75 billion | 273.1 a booking | 271.8 |
| `BenchmarkApply`: a put to one of 1,000 keys | 33,300 | 30,200 | 18.9 | 17.6 |
| a put to a new key | 39,900 | 39,700 | 19.3 | 18.6 |
| an append to one of 1,000 streams | 33,100 | 31,500 | 20.5 | 19.6 |

So a booking costs about what it did: it has one put and one append among dozens of rows. `BenchmarkBooking` spreads its keys evenly, and so mostly misses.

The earlier views were once made the fuzzer's twin. On 30 seeds, the two agreed on the replies, work and topics of every entry, on every query, and on
all rows and messages, which were compared after a quarter of the entries.

## Options

The figures are instructions for a put to a new key, which is the worst case: 39,900 before, and 35,900 with the collector off.

| option | result |
|---|---|
| Cache every row at its first miss | 46,200, and 37,500 without the collector. We had guessed at 1,000 more, and overlooked marking and write barriers. Busy rows did best so: 30,100 for a put and 31,100 for an append. |
| Visitors | 41,200, and 36,400. Chosen. They also keep a listing or a bulk load from emptying the cache. |
| Also reuse the change log's encoding, and remember the last hit | 39,500, and 36,000. Chosen. |
| Link objects by pointers | A booking of `BenchmarkPeak` took 244,400 against 241,300, with 4,000 more in the collector. They were then linked by numbers, until [that proved to cost cache misses](run-objects.md#options). Clean objects now have no links. |

These were only reasoned about:

- **Folding the encoded row into the digest** needs no sums, but encodes at every save, and hashes a run's whole body at each step.
- **Calling write-back from the replica** would leave each flush, clone, tool and test to remember it.
- **Writing back only a scan's range** needs the dirty objects in order. Writing back the table costs at most one write for each save, which is what rows cost.
- **Finding an object by its key** would spare the cache during a sweep, but each kind would need a parser of keys. A sweep passes a table once, and only makes hits into misses.
- **Slabs outside the heap** cost the collector nothing, but allow no strings, slices or generated messages.

## The roofline, and a prototype's figures

These were taken at `3eb67e4f`, on a crowded virtual machine. The prototype had all of the booking's tables typed, and flat commands. It had no eviction, undo, restart or splits.

| one booking on one replica | `3eb67e4f` | prototype |
|---|---|---|
| µs on the loop | 112, 119 | 15, 16 |
| instructions | 218,000 | 43,000 |
| misses in a simulated instruction cache of 32 KiB | 10,800 | 190 |
| data misses in a simulated cache of 1 MiB | 224 | 70 |
| allocations | 115 | about 1 |

Of apply's 64 µs a step over three replicas, the store took 26, the views and their keys 17, Protocol Buffers 14 and allocation 7. The prototype took 9.
The estimated floor is 3: for a booking, each replica must keep about 900 bytes and two index rows, and wait for about 12 dependent cache misses of 205 to 295 ns.
For the whole node, the floor is 14 µs a step, against 145 measured and 54 with the prototype, segments and one thread.
Prefetching rows gained only 2 to 4%, but took 22% off the prototype's apply. The profile is flat, so the gain comes only when most tables have been converted.

## A second reading

It found one fault. The limit falls a step at a time, and each step began at what the cache held before the entry's last item was settled.
So entries that ended with large values raised it without bound: after 16 with two values of 1 MiB each, objects took 17.8 MB where 4.2 were allowed.
We first guessed that one such value would do. Among others of its size, it only keeps the limit from falling. A step now begins at the limit or below.
`TestLargeObjectsAtTheEndsOfEntriesStayWithinTheLimit` fails without that.

The fuzzer was also run once with three more disturbances of its twin: each entry's bytes were wiped after it, every seventh was followed by `HeardAfter`, which in format 5 opens
a second machine, and all rows were compared after every 41st. Twelve seeds passed with the tag `keelson_invariants`, and twelve across a raise.

The digest covers saves, and not write-backs. So a wrong write-back would show in it only once that row had been read again and had led to another write.

## What is left

- A table that is scanned in every entry, such as the outbox, is written back as often, and gains nothing until its reader uses `Get`.
- A miss still reads the disk on the loop, and nothing is prefetched.
- An object's memory is estimated from its row's size. A busy replica gets no larger share than an idle one, and gives up memory only as it applies entries.
