# Cheaper Go workers

**The problem.** At the full size of `sprint.json`, plain workers took 112 µs a step, and the goal was 85. A prototype of the booking's own code, without Keelson, took 43 to 60 with 32 Ps.

**The result.** The changes below take 10 to 15% off in small runs. A full-size run with only the first three had 97 µs. If the others gain there what they gained here, that makes about 88, so **the goal has not been shown to be met.**

## How it was measured

Each figure is from two benchmarks that ran at the same time on the same 4 cores of a crowded machine. Each had one node of `c5116203` in memory, one worker with `GOMAXPROCS=32`, and 1,400 bookings a second. Every audit passed.
Two copies of one program differed by 3.5% in one such pair, so a gain of 2% proves little. At this rate, wake-ups are a larger share than at full size.

Two other ways failed. Runs in turn differed by 25% for the same program. And two workers in one benchmark do not get equal shares, while a worker's cost falls as its share rises.

## What each change gains

Each row is against the one before, in two pairs.

| change | the worker's CPU |
|---|---|
| Searches of the stack follow frame pointers | −3.8%, −1.2%. They were 8.4% of the full-size profile. |
| One plan for each type, and JSON read in one pass | −0.9%, −1.6% |
| [The step as a state machine](step-machine.md) | −1.2%, +0.7% |
| Contexts of our own for runs and attempts, and no timer for most calls | −3.8%, −6.3% |
| Plain types are written and read by their shapes, in place of the one pass | −2.3%, −3.2% |
| A run makes no channel, and a commit no context | −1.8%, −2.0% |
| all, against `c5116203` | −11.4%, −10.5%, −9.8% |
| all but the last, with two partitions at 1,700 a second, which fills the cores | −14.6%, −14.9% |

A booking went from 193 objects and 18.7 KB to 164 and 17.2. We had expected 13 KB, but the contexts' memory partly moved into the run.

**Frame pointers.** They [once crashed](../bugs/G10-a-crash-when-c-had-called.md) where C had called Go. The walk now reads only within the goroutine's stack, and each frame must lie above the last. Otherwise it asks the runtime, as platforms other than amd64 and arm64 always do. The code for arm64 has run only under QEMU.

**Contexts.** [An earlier entry](untuned-workers.md#not-built) passed them over, because a child of a wrapped one costs a goroutine. That had since become true of attempts anyway. The driver lets such a context end a request itself, so it waits on one channel and not two.

**Shapes.** We would rather have no JSON code of our own. But with the best options the package still took 6% of the worker, for three small values a booking, which in a loop take a fifth of that time. A shape decides no error, and two fuzz tests hold it to the package.

## What failed

| design | result |
|---|---|
| [The sender writes to a quiet connection itself](../alternatives/senders-write.patch) | +0.7%, −1.1%. It saves a goroutine, and makes more writes. |
| A connection gathers after every write, and not only after a busy one | −1.8%, −1.1% |
| [A run's end waits up to 3 ms for the next batch](../alternatives/ends-wait-for-a-batch.patch) | −0.9%, −3.0%, −2.6%. That is too little for the delay. |
| A run begins with 8 KiB of stack, and not 16 | +5.0%, +4.5%, +8.6%. We infer that the booking needs more, and then grows a deep stack. |

Runs as coroutines saved 6 to 18 µs in a prototype. They were not taken: the runtime ends the process if a coroutine switches while its thread is locked, and offers no cheap way to ask whether it is. Goroutines that are kept for the next run would pass on a locked thread too.

## What is left

This is one profile, of a worker at 3,000 bookings a second before the last change.

| scheduler and thread switches | `net/http` | collector | driver and its socket | allocation | replay and steps | observer | JSON | stacks and `Goexit` | decoding | the rest |
|---|---|---|---|---|---|---|---|---|---|---|
| 26% | 16% | 13% | 14% | 8% | 9% | 3% | 3% | 4% | 2% | 2% |

`GOGC=1000` took 13% off in one pair, so that is about what no collections would gain. Of 17 KB, about 7 are the booking's own and those of `net/http`. Runs, transactions and attempts take 3.5, and cannot be used again while the user's code may still hold them. Decoded activations take 3.4, of which the events could be: we estimate 1.3% for that.

A claim that comes back full now starts another. That is for the cliff that a prototype's run showed after slow syncs, and its gain was not measured.
