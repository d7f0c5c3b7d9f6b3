# A faster TypeScript worker

A worker in Node has one thread, so its highest rate is set by that thread's time for a step. The aim was 1.3 times the [second baseline](baseline.md), or better 2 times,
and as few round trips as a Go worker takes. It reached 1.5 times, and the same round trips. [The runs](../runs/benchmarks-to-format-5.md#the-typescript-sdk).

Timings are from one 8-core virtual EPYC with Node 20.20, whose speed changed threefold within the hour. So only runs that were made in turn are compared, and single changes
were judged by their share of a profile, and by counts.

## Where the time went

| share of the busy thread, at saturation | baseline | after `08328c5` |
|---|---|---|
| making, encoding and decoding messages | 18% | 5% |
| promises: the microtask queue and the hooks of `AsyncLocalStorage` | 16% | 13% |
| the collector | 12% | 12% |
| writes to sockets | 5% | 7% |
| the benchmark's own reports and draws | 5% | 7% |

No other file had more than 6%. The guess was that BigInt, timers and `AbortSignal`s would matter. In the SDK, none showed with as much as 1%.

## What was done

**Functions for each kind of message** (`23a04bd`). protobuf-es walks tables of fields, so V8 sees every kind of message at one place in the code. `protobuf.ts` compiles a
`create`, a `write` and a `read` for each kind from its descriptor. It writes backwards, so no nested message is copied to make room for its length. The same code could be generated at build
time, which was not built: it would be one more generated file and one more plugin. The price of compiling is that a process which forbids code generation gets the library's speed.
A test compares both on random messages.

**Fewer promises** (`7a702ce`). With `AsyncLocalStorage` on, Node 20 calls three hooks for each promise, and makes one more for each `await`. The SDK needs that storage to refuse
a client that is used between steps, so it stays. A booking made 240 promises, and now makes 167, which is less of a cut than that commit's title says. Layers that only passed a promise on are gone, a Tx's operation runs at once
if none is under way, and all who wait for the microtask queue to drain share one promise.

**Maps that kept the dead alive** (`d885974`). With only a few dozen runs in flight, 89 MB moved to the old generation in 5 s at 1,000 bookings a second. V8 rebuilds a `Map` as it fills with deleted
entries, and an old, discarded table keeps all that it held alive until a full collection. `YoungMap` moves to a new table now and then. That left 21 to 29 MB.
At saturation the collector's share stayed at 12%.

**The ports.** Direct links, zones, prefetched keys, turns that readers share, and `open_at` for a busy key in another partition follow [protocol.md](../../docs/protocol.md). Two things differ from Go, since there is only one thread:

- Answers are taken in in order. So any answer about a key simply voids its prefetched value, and a claim whose answer was overtaken brings none. Go keeps an index for each key.
  At 1,500 bookings a second on two workers, 11,823 reservations made 171 reads.
- One timer takes a turn away from code that has had it for 250 ms, so that a step which hangs keeps no other reader waiting.

A worker has credit for 256 runs, and its parked claims had reserved most of that. So it never had "plenty", kept no run through a short wait, and could park few extra claims. Reserved credit now counts as free for that,
and the claims are smaller.

## What failed, or was left

- **Constructors in place of literals** (`63b42bc`, removed by `caa062e`). Nearly all of the remaining 29 MB comes from V8 putting a literal's objects straight into the old generation, once a burst has made some survive:
  with `--no-allocation-site-pretenuring` it was 2 MB. But messages made by constructors left 27 MB, since other literals do the same. The flag saved only 16 ms of scavenges in 5 s, and an SDK may set none.
- **A call and the run's end in one command** was not ported. In Go it [saved no CPU that could be shown](commands-per-booking.md), and in JavaScript nothing stops code that has gone on from an unrecorded call from awaiting something else.
- **Twice the baseline** was missed. What is left is flat: the collector, promises, system calls, Node's HTTP client and the benchmark's own reports are about half of it.
