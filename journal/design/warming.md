# The objects that commands name are prefetched together

Once runs were objects, finding them took about a tenth of apply, nearly all of it in waiting for memory: for the index, then the object, then its name.
A run that sleeps is a row, and takes the store's two layers, its filter and its cache. One miss takes 205 to 295 ns, and one of sixteen at a time 13 to 18.

## The decision

`lookahead` decodes 24 commands or messages at a time. `state.Warmer` then takes one step toward each object or row that they name, with the processor's
prefetch instruction, before it takes the next step for any. It changes nothing, so replicas need not agree on it. It shares its list of names with reading ahead from the disk.
An item of over 4 KiB is decoded only in its turn.

## What it gains

It costs about 7,000 instructions a booking. Whole runs in turn differed by 25% from noise alone. So one process switched warming on and off from entry to entry, and timed each kind.

| µs of apply | off | on |
|---|---|---|
| a booking of `BenchmarkPeak`, with an earlier index that took one more step | 47.2 | 45.9 |
| the same with `-cold 2`, two runs | 48.0, 50.0 | 46.7, 48.4 |
| with `-cold 16` | 71.7 | 68.0 |
| 1,500 bytes of entries on three real nodes, with about two bookings in an entry: the followers' mean in two runs | 73.1, 63.6 | 72.5, 62.7 |
| the same with large entries, overloaded: the mean of all three | 97.7, 124.5 | 91.6, 119.8 |

So it gains 1 to 6%, and more with larger entries. The machine was crowded, and the real nodes shared three cores with their load.

## Smaller waits

Each of these was switched at random from entry to entry of `BenchmarkPeak`, in one run with `-cold 2` and two with `-cold 16`.

| | its gain in apply, % |
|---|---|
| Fetch the entry's first 32 KiB at once | 0.0, 1.1, 0.9 |
| Make a row while its slot in the store's layer is being fetched | 0.8, 1.6, 1.8 |
| Fetch the memory behind a row that has just been allocated | 0.5, 0.4, 0.7 |
| Fetch `Borrow`'s values and `Scratch` when an entry begins. This is left out. | -0.1, -0.1, -0.4 |

The record of the item at hand is now written by a plain store. The code around the atomic one had 0.8 of apply's 66 seconds at full size. That gain was not measured by itself.

## Wrong guesses

- That it would take off 22%, as it did in the prototype. That applied a booking in 15 µs. Here the instructions, and 10,000 misses of code, still weigh most.
- That it would help to warm the run that a push will start, and the row that a sleeping run will be written to. That showed no gain beyond the noise, and is left out.
