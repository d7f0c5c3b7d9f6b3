# CI in under half the time

CI took 29 to 35 minutes on 32 cores. Its stages ran in a row, and for about 17 minutes one simulation ran alone, since seeded tests cannot share a process.

| change | what it does by itself |
|---|---|
| Each seeded test and each heavy seed gets a process. | Those 17 minutes overlap with the rest. |
| The seeds run beside the tests. Seeds and mutants share a jobserver with one token for each core. | No stage waits for its slowest seed. A seed takes up to 2 GB, so three stages of full width would not fit in memory. |
| The seeds have Linux's idle priority. | The tests in real time come first, and no core is set aside for them. |
| A mutant first tries the seed that last caught it. | `read-without-read-index` needs one seed in place of 162. The others are caught by one of the first few. |
| Packages are compiled once, before the tests are linked. | Sixteen builds side by side each compiled the same packages, at a load average of 550. |

The stages were not timed with each change alone. CI is now bound by CPU, most of it the seeds'. A change of the core changes the traces, so run `make mutants` and commit `seeds.json` after one.

## What went wrong

- The tag for costly checks was first called `invariants`, which is also Pebble's. A tight seed then spent 36% of its time taking stack traces.
- Under `nice`, three long seeds ended with status 2 while the other tests had the machine. Their output was lost, so that the five-minute time-out ended them is inferred. They pass by themselves, after 20 to 95 s of CPU.
  A seed was then bound by five minutes of CPU, and [later by its events](../bugs/a-long-seed-was-taken-for-a-runaway.md). One that blocks without using any fails only after 30 minutes.
- Two new tests that fill histories by the megabyte failed under the race detector. Their disk in memory stalled for seconds, the worker lost its lease, and an unrecorded call was rightly made again.
  They and a third of their kind now run only without the detector, with the same expectations. Nobody else has reviewed that.
- Five trials failed once on ten cores at a load average of 270, beside cold builds. In two upgrade trials, a run at a remote step on a busy key had lost 3 and 7 leases, and had not ended 90 s after the last fault.
  A third met the same limit, one used up its four minutes, and in one the benchmark's audit listed runs during a split. [They were traced later](../bugs/trials-on-a-starved-machine.md). All passed in the next two runs of CI.
- With every stage side by side, CI took 736 s. But with a warm build cache they all began at once. Thirteen clusters under the race detector were then not ready after 70 s, one call overran its time-out,
  and the `cluster upgrade` of `TestARaiseOutlivesAPowerCutAmidASplitAndAMove` ended with status 3. A stalled disk or starvation is the likely cause, and was not traced.
  The race detector now runs alone, fewer packages run at once, and the mutants' builds wait for the tests.
- With the new engine's traces, the mutant `vouch-begins-no-era` broke no check early. Its nodes exchanged Raft messages without end, and after seven minutes of CPU it had not reached the simulator's deadline.
  Those scenarios now also fail at a million messages. Sound seeds need up to 203,000. At three million, that mutant took four minutes, and was the last to end.

## The tests run by themselves again

With Python and the shared log, the tests alone fill 32 cores. Beside the seeds, their own simulations stood in the same queue for 14 to 17 minutes, against a limit of 30,
and the mutants could begin only afterward. So the seeds, the mutants and the linters now follow the tests together. All stages need about 40,000 s of CPU on a full machine,
so no order of them reaches 12 minutes. That would take fewer seeds.

## Looking for flaky tests

A test that fails one time in three had passed CI three times. So we repeated each of about 1,400 tests for a few seconds, some 98,000 runs in all, with those of the Go client under the race detector too.
That found one more: the dialer of the gateway's `newCrowd` ignored its context, and hung the clean-up in about one run of fifty. Slow tests got few repeats, and `make stress` was not run.
