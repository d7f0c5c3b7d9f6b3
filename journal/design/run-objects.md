# Runs as objects

A booking loads and saves its run nine times. Each time built a key, searched the store, decoded a message of about a hundred fields,
and then encoded, copied and hashed it. In the profiles of `sprint.json` at full size, `load` and `save` took 32 of apply's 92 seconds.

## The design

- **A run is an object only while it is held or ready.** When it goes to sleep or ends, it is encoded once, at the end of that item, and dropped.
  A sleeper is then a row in the store's cache, which has no pointers, so the collector's work and the memory are what they were. Waking it is one miss.
- **Active runs may take 3 MiB**, which is about 2,000. A partition at the peak has about 400. Beyond that, the oldest is written back and dropped, and costs a miss at its next step.
  A write-back took about 0.9 µs in the profile, so we estimate that a flush which finds all 2,000 holds the loop for 2 to 4 ms.
- **An operation still works on a draft**, a `pb.Run` of its own. `load` copies the header into it, and `save` copies it back. Bytes are shared,
  and `save` copies only those that have changed. The history grows in place.
- **Rare fields stay encoded.** `save` takes the header's fields out of the draft, and compares the rest with zero as memory. So a new field of `pb.Run` needs no code.
  A new field of `Open`, `OpenStep`, `Tape` or `Ending` does, and `TestAnObjectKeepsAndSumsEveryFieldOfARun` says so.
- **The row is written and read by hand**, byte for byte as the generated code does.
- **Undo** is a copy of the object's value. **The digest** takes the header and the changed bytes. **Work** is a bound on the row's size that needs only a few lengths.
  What is in the header and what is rare must depend on values alone, or a replica that had read the row again would count and sum otherwise.
- **Holds are derived at write-back.** Only a flush or a scan that finds a run held writes its row in `HeldRuns`.
- **Leases, cohorts and the census** are plain objects. An expired run is removed without being read, by `Discard`.

## What each step gained

Cachegrind counted `BenchmarkPeak` with the collector off, for 20,000 bookings whose signals came within half a second, so that nine in ten ended.
That is a heavier booking than the one in [the object table](object-table.md), and the start was 262,200 instructions and 106 allocations.
Other work landed between the steps, so each has its own figure from before. Each figure is one run.

| step | instructions before | after | allocations before | after |
|---|---|---|---|---|
| runs, holds, leases, cohorts and the census as objects | 264,400 | 245,100 | 106 | 100 |
| an index of pointers, inline names, a clock; the index state remembered; borrowed memory; flows' hashes remembered | 191,100 | 177,000 | 28 | 20 |
| one draft for a claim; the rare fields found without a copy | 177,000 | 174,900 | | |

About 10,000 of the second row are SHA-256, which Valgrind runs without the processor's instructions for it. So that gain is much smaller on a real machine.

With the work on lines, sessions, decoding and segments too, 400,000 bookings took 33, 35 and 38 µs each on the loop, against 53, 56 and 56, in turn on a crowded machine.
The process's peak memory was 513 to 532 MiB, against 549 to 582.

**That is far from the aim of a quarter.** We had guessed that a load and a save would take 1,300 instructions, and they take nearly 3,000.
No line of them takes over 150. Finding the object, clearing the draft, copying the header three times, the sum and the accounts each take a few hundred.
The two encodings and one decoding take 7,000 for a booking.

## Options

| option | result |
|---|---|
| The generated code for the row | It needs a draft on the heap at each write-back, and the core may not use `sync.Pool`. It was not measured. |
| Copying the draft to find its rare fields | 3,600 instructions a booking, against 2,000 for emptying its header and filling it again. |
| Writing fields at an index, in place of appending them | 2,970 against 2,330. We had expected the opposite. |
| Linking objects by numbers, in two queues | A hit waited for the index, the list of objects, the object and its name in turn. Comparing names took 0.59 s of 15.8, and now 0.18 of 12.8. |

These were only reasoned about:

- **Rules that change the object itself, with no draft.** We estimate 14,000 instructions less, or 8%. But many rules change a run and then give it up, or hold two copies of one,
  and nested messages point into the command. Each of those would have to be found, and a missed one would make replicas differ by what they have cached.
- **Sleepers as objects in slabs.** A sleeper is encoded for the next flush anyway. This would save one decoding of 3,000 instructions, for a second copy of each in memory.
- **Deriving `Listed` at write-back.** Each run writes that row once, and it outlives the object, so nothing would be saved.
- **Using an object's bytes again.** It saves two or three allocations of 512 bytes, about 1.5% of apply. But replies to queries keep those bytes.
- **Mailboxes and visits as sequences.** With every signal early, and a second leg on busy trucks for half of the bookings, each took about 3% of apply, and the rare fields 5%.
- **Handling a remote step's message at once within a partition.** A step whose site is at home already sends none, unless it asks for a visit.

The oracle caught one slip. Tidying `finish` set a canceled run's status before its mailbox was closed, which changed the text of its dead letters.
The old text was the wrong one, and has since been mended in both.
