# The race detector gets a process for each test

## The problem

`make race` failed in CI with two lost leases in `internal/client/sdktest`: `TestAJobKeepsItsLeaseInASlowCodec`, whose lease is 2 s, and
`TestCallsInProgressOutlastASplitAndALease`, whose lease is 3 s. The nodes in that process had logged entries that took over a second.

## What we found

We ran the stage on 32 busy cores with `perf` and the collector's trace. It passed, but the nodes of `sdktest` logged 23 entries of over a second, and the slowest took 10 s.
So any test with a lease could have failed.

- **The process spent more time in the kernel than outside**, 426 s against 375 s. In a sample of four seconds, two thirds of its time were page faults, mostly in telling other cores to flush their TLBs.
- The detector clears shadow memory by mapping it anew, which it does for each allocation of some tens of KiB. That takes the lock of the address space. The next read maps the zero page,
  and the write after it copies that and interrupts every core on which the process runs. All 32 tests of the process pay for each other's allocations.
- The worst was `TestATransactionThatFitsAloneFitsOnABusyKeyToo`, which writes 3.6 MiB 70 times. It took 83 s of the 120 s that its fixture allows.

Wrong guesses:

- *The collector stops the world.* Its longest pause was 181 ms.
- *A neighbour dumps all stacks.* The long trace in the log is that of one goroutine, in a run that its test blocks on purpose.
- *Dozing leases.* A job's lease does not doze, and the same process lost one. Reading the renewal across a split showed no fault.

We did not see either test fail again, so that these stalls were their cause is inferred.

## Options

| | that test's time | of CPU: its own, the kernel's |
|---|---|---|
| A process of its own, with two threads | 89 s | 28 s, 91 s |
| The same, and shadow memory is cleared by writing (`clear_shadow_mmap_threshold`) | 22 s | 20 s, 5 s |

The option cures the large allocations. A process for each test keeps whatever else a test does to its address space, its collector or the detector's locks from the others.
We took both: `suite -race` runs as many processes as half of the cores, with four threads each. No test was changed or left out.

The price is that the detector no longer sees two different tests meet in a global variable. Most tests have several clients or workers of their own, which do meet there.

## Measured

On 32 cores, without the compiling, the tests took 193 s before, at a load of about 80, and 97 s after, at a load of over 150. Each is one run. `sdktest` used 801 s of CPU before, and 337 s after.
Compiling with the detector took another 250 s in that second run. We have not timed the stage on a quiet machine.
