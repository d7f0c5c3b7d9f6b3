# Commands are decoded in one pass, into an arena

**This decoder is not in the product.** It is [a patch](../alternatives/flat-commands.patch). By itself it saved no time, which does not pay for its unsafe code.
Try it again together with requests by value, and once apply is cheap enough for decoding to show.

A leader walked each command twice, to decode it and to find the format that it needs, and one of over 128 KiB a third time, to count
its fields. Every replica then decoded it again, with 44 allocations for a booking. The generated decoders of `Command`, `Effect`
and `Step` alone are 35 KB of code, and a prototype's figures blamed apply's cost on the instruction cache: 10,800 misses a booking, against its 190.

## The decision

the package `flat` decodes into the generated types, led by tables that it makes from the descriptors when the program starts.
Its hot path is about 4 KB for all messages. It replaces `format.Shape`. A kind of field that it lacks, such as a map, panics at the start, so any test finds it.

- **Apply** decodes commands, and the messages of workflows and limits, into `Tx.Decoded`, which `Enter` resets. A relay batch spans many of those, and has its own arena.
- **The leader** makes the same pass, but into the heap. A `Request` is made on a connection's goroutine, may be queued, parked or held
  for a turn, and has no one place where it ends. An arena that requests shared would let one parked poll keep its neighbours' frames.
- **The generated decoder stays on two cold paths.** The leader words and ranks its refusals with it, so that they are as before.
  Apply falls back on it, since nobody checks relayed messages, and one could carry an unknown field from an old row.

## The options

These are instructions for a booking's eight commands in `BenchmarkDecodeBooking`, the collector's included. Each is the difference of two runs under Cachegrind.

| | instructions | allocations |
|---|---|---|
| the generated decoder | 53,300 | 57 |
| tables, one loop, `reflect.New` | 63,800 | 57 |
| the same with a pool for each type, cleared by `SetZero` | 27,300 | 0 |
| and fewer live variables in the loop | 27,100 | 0 |
| and a loop without calls for plain fields | 26,100 | 0 |
| **and a oneof's wrapper in one piece with its message, pools in a linked list, and that loop entered only at a plain field** (measured together) | **22,900** | 0 |

Three were not built. The prototype's hand-written struct would mean rewriting the rules, and would not follow the `.proto` files. Generated code with an arena
would be as large as today's. An arena of plain bytes would hide the pointers that the rules store in decoded messages, such as `Notice.Repetition`, from the collector.

## What it gains

| for one booking | before | after |
|---|---|---|
| `partition.Decode` of those commands, with `Check`: instructions | 116,400 | 108,000 |
| its misses in a simulated instruction cache of 32 KiB | 1,620 | 770 |
| its allocations | 78 | 65 |
| its µs: median and range of 11 runs in turn | 20 (12 to 29) | 18 (14 to 25) |
| `BenchmarkBooking` with its harness: instructions, 2 runs | 417,200 and 417,400 | 415,800 and 416,100 |
| its misses | 16,920 | 16,620 |
| its allocations, and their bytes | 273, of 27,700 | 228, of 24,400 |
| its µs on a replica, 3 runs in turn | 80, 70, 82 | 66, 80, 75 |

Under Cachegrind, `BenchmarkBooking` had 800 waiting runs in place of 50,000, and the collector off. The machine was crowded, stolen time
was not recorded, and the times show no difference beyond their noise.

## Wrong guesses

- That no allocation would mean far fewer instructions in apply. The first version ran 0.9% more. The old code already borrowed the commonest
  structs, a table's field took about 90 instructions, and taking and clearing a value about 180.
- That spilled registers were most of those 90. The loop without calls saved 4%.
- That decoding had a large share of apply's misses. It gave 300 a booking. The rest must go with the rows.

## What outlives an arena

Strings and bytes lie in the entry, as before, so only structs and lists matter. Nothing in the views had to change.

- `Tx.Trace`, `Repetition` and `StartedBefore` are cleared by the `Enter` that resets the arena. `HearOfVouch` copies.
- `CompleteReply` calls `Enter` for a repeated claim, which ends the command's life within `Machine.command`. Nothing reads the command, or `Machine.item`, after that.
- A `Supervisor` may use an `Item` only during its call. The partition's does so.

With the tag `keelson_invariants`, a reset fills each struct with nonsense and rests it. Three seeds of the simulator gave the same results with that as before the change.
`FuzzDecode` found no difference from the generated decoder in 440,000 inputs.

## What is left

- The leader's allocations. Once requests are passed by value and have an end, `Decode` needs only an arena in place of nil.
- `Check` and `Permitted` still walk the decoded command, and replies are still built as structs.
- Entries, rows, `Arrivals`, a queue's one message, and the rare readers of messages (dead letters, outages, recovery) use the generated decoders. Rows could use `Tx.Decoded`.
