# A cluster that is behind, under an independent test

It tried [the worker's line and the window](../design/bursts.md), [paced signals](../design/paced-signals.md) and counts from the census, on real processes.
They shared five crowded cores, and each figure is of one run.

## Mended: a Go worker that stayed behind took no run

Once goroutines had waited over 60 ms for a processor, a worker claimed nothing until its line was empty. Runs of many steps that compute never let it empty.
So for as long as they lasted, it began no other workflow's run, and woke none. `c0b31c01` has the same rule.

It now claims one run for each 32 pieces of code that have returned, so the line can still end (`TestAWorkerThatStaysBehindTakesRunsAsItsCodeReturns`).
A worker with one processor had runs whose steps compute for about 12 ms, and ten short runs of another workflow were started:

| long runs | short ones that ended within 20 s, before | after |
|---|---|---|
| 10 | 10 | not run |
| 300 | 0, twice; 2 with the SDK of `c0b31c01` | 10, within 1.2 s |
| 600 | 0 | 10, within 4.6 s |

## Left: a read of a dead partition takes room in the window

The leader does not hear of a read, so it awaits such a run's step for 250 to 500 ms. A write, or a call that hangs, takes no room.
Beside as many runs that read a dead partition, 12,000 healthy ones took 11.1 s on crowded cores. They took 6.3 s alone, 6.5 s beside writers, and 7.4 s beside calls that hang.
On free cores the first three were 2.3, 1.4 and 2.0 s. Each run takes that room once for each claim or step, and the manual now says so.

## What held

- **Signals.** Four runs sent four signals each to 25,000 or 50,000 sleepers, with today's SDK or that of `c0b31c01`. A leader was killed and the partition split, in two of them during the flood or at its end.
  Each run read its own once, in order. Cancels, updates and another namespace's runs went on. A build with coverage showed that the gate was reached.
- **Counts** equalled the lists after random starts, replacements, forks, pauses, cancels and terminations, across the raise from format 12, and beside a deletion.
  Over 23,000 counts of runs at rest were exact through four splits and a kill.
- **The audits** of `storm`, `wave`, `brownout`, `hot` and `zones` passed, with three nodes and 800 to 2,000 bookings a second.
- The race detector found nothing in the short tests of the transport and the Go SDK. The quicker respelling gave the old bytes for 79,000 fuzzed inputs.

## The changed tests, by a second reader, a model

| change | verdict |
|---|---|
| The fleet's last step is a wait that yields. | Sound, since a real run ends or leaves by a command. The runs that vanish have a test of their own. |
| The slow outside call is opened. | Sound, since format 13 refuses a worker that opens no calls. The old case demanded what the rule ends: that a run which sends nothing takes no room. |
| One window in place of two. | Stricter. |
| The simulator's two kinds of patience are equal. | Its bound is as tight as before. Only a unit test tells the two apart. |
| The open check of KN25 is deleted. | It only held, but no test now puts that load on real processes. We did not run it. |
| The benchmark's draws, observations and stacks. | The load is the same, and the packed records have every field that a part sets. The audit allows for a skew only where it has measured one, which is 0 on one machine. |

## Leads

- In `storm`, with the invariants on and other tests on the same cores, steps nearly stopped for a minute after all nodes came back. Entries took up to 9 s, mostly waiting for a core,
  and the workers lost 35 leases. A second run, without the invariants, had its only long gap at the outage (26 s). `c0b31c01` was not compared.
- A near worker that is frozen ranks as behind, but while the window holds, its parked claims now go first once in 750 ms. Those runs would wait for its lease to end. Not tried.
- The worker's line is served from its end, so the runs at its front may still wait for as long as others keep it from emptying.
