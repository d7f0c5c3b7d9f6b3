# Signals to a run with a long history

**The problem.** A run was replayed at each signal. A signal to a run of 2,000 steps took 10.2 ms of a client's and a worker's CPU, against 1.8 with 10 steps.

**The choice.** From 64 steps or 256 KiB, a run keeps its hold through a wait, and its worker parks an `AwaitStep`. Short runs still leave, since [keeping those costs more than it saves](short-waits.md).

`BenchmarkASignal` counts the CPU of a client, a worker and three nodes in one process, for a signal and the call that answers it. On a crowded machine, with 25 signals each:

| steps at the beginning | ms a signal, always replayed | with stays |
|---|---|---|
| 10 | 3.1, 3.1, 2.4 | 3.6, 3.3, 3.5 |
| 2,000 | 7.1, 6.7, 6.7 | 1.6, 1.6, 2.4 |

The short run is replayed in both columns, so their difference there is the machine's noise.

| option | why not |
|---|---|
| Keep the hold, and tell home nothing | The run would show as running. A worker's death would wake all such runs, and put them on probation. |
| Yield, keep the goroutine, and send the run back to that worker | It needs a line for each worker, and a time-out for one that is gone. |
| Yield, and let each worker catch its own copy up | It needs proof that a history's beginning is unchanged, which a recovery can break. And each worker replays every step. |

None of these was built. With `Step.stay`, home knows that no code runs, so the run counts as waiting and the end of the lease costs it nothing. The mark is on the open wait and names the holder's epoch, so nothing has to clear it.

**Bounds.** A worker keeps a quarter of `MaxRuns` such runs, with 64 MiB of inputs and histories, and yields the one that has waited longest. What the run's own code holds is not counted. A run stays for at most five minutes from its claim, so that it gets to new workers and new code.

**Costs.** A signal to a run whose worker has just died waits for the lease to end, up to 3 s. A lease with such a run does not doze.

**Still replayed each time:** waits in a parallel branch, waits for a child, signals that come over five minutes apart, and all runs of other SDKs. A run that waits for a child must be yielded, since only then does it lend the child its permits.
