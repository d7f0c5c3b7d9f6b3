# Commands are decoded in one pass, into pools

A leader walked each command twice, to decode it and to find the format that it needs. Every replica then decoded it again,
with 44 allocations for a booking. In a profile of `sprint.json` at full size, decoding commands and messages took 8.6 of apply's 92 seconds,
and decoding and checking on the leaders took 7.9 more.

## The decision

`tools/flat` is a plugin for buf. It writes one short method for each message into the package `flat`, which decodes into the usual
generated types, so the rules are unchanged. A kind of field that it lacks, such as a map, fails `make generate`.

- **Each type has a pool**, and a round number says which values are in use. So `Enter` ends their lives with one increment, and a value is cleared when it is taken.
- **A method reads the tag and the length in front of its switch**, and a case is little more than a store.
- **The same pass yields the format and the count of fields.** It reads `format.Since` when the program starts, so that list cannot be stale.
- **An irregular encoding goes to the general decoder**, and on the leader to `format.Shape`, which words the refusal. So generated code that is out of date is slow, and not wrong. A test finds it.
- **The leader has a decoder for each link, which is never reset.** Up to 64 values of a type share an allocation. A request would so keep its neighbours in memory,
  and therefore one of over 4 KiB has its own, and so does one that may wait, which is decoded a second time.

## The options

These are instructions under Cachegrind, the collector's included. The first table is for one reservation of 28 fields, in `BenchmarkFlat` and `BenchmarkGeneral`.

| | instructions | allocations |
|---|---|---|
| the general decoder | 9,040 | one for each struct and list |
| generated methods over slices | 2,590 | 0 |
| **the same over strings, which take a register less** | **2,310** | 0 |

An earlier attempt was led by tables, and is [a patch](../alternatives/flat-commands.patch). Its figures are for a booking's eight commands.

| | instructions | allocations |
|---|---|---|
| the general decoder | 53,300 | 57 |
| tables, one loop, `reflect.New` | 63,800 | 57 |
| the same with a pool for each type, cleared by `SetZero` | 27,300 | 0 |
| and a loop without calls for plain fields | 26,100 | 0 |
| and a oneof's wrapper in one piece with its message | 22,900 | 0 |

That saved no time in apply, where the old code already borrowed the commonest structs. A field took about 90 instructions, and taking and clearing a value about 180.
The generated methods take about 42 and 50. All of a booking's decoding in `BenchmarkPeak`, with its entries and messages, is now 15,300 instructions, and 113 misses in a simulated instruction cache of 32 KiB.

These were only reasoned about:

- **A hand-written struct**, as in the prototype, would mean rewriting the rules, and would not follow the `.proto` files.
- **An arena of plain bytes** would hide from the collector the pointers that the rules store in decoded messages.
- **Fields tried in their usual order, with no switch**, might save 3,000 more, for much more code.
- **Generated encoders** could not see a message's unknown fields from another package, and so would not always give the same bytes.

## Around the decoder

These are the named functions' own instructions in `BenchmarkPeak`. A change to runs also came between the two columns.

| change | instructions for a booking, before | after |
|---|---|---|
| `Borrow` finds its type by a hash, in code that all types share. The clearing is now counted with its callers. | 5,760, and 403 misses of code | 2,390, and 31 |
| A slot's CRC is worked out directly. `crc32.Update` spent most of its time choosing a method. | 3,020 | 1,110 |
| `Encode` writes backward into spare room, and measures only a message that does not fit. The figure is all of package `api`, but for the CRC. | 11,460 | 9,120, and 1,200 for the attempt |

An entry with four relay batches and no work takes 1.7 µs in `Apply`, so its fixed cost was left alone. So was the courier, which still decodes the outbox and encodes its batches:
that was 0.13 of 27.5 seconds in a profile of three nodes.

## Wrong guesses

- That generated code with pools would be as large as the general decoder. Most of that one is a loop for a varint in each case.
- That a field would take 28 instructions. Go keeps few values in registers across the calls that a loop may make.
- That decoding had a large share of apply's misses of code. It had 300 of 10,800.

## What outlives a round

Strings and bytes lie in the entry, as before, so only structs and lists matter. No object may point to one.
Old values in the pools keep their entries in memory. So the pools are emptied after an entry or an item of 256 KiB, and otherwise after 64 MiB of work.
