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

**Still replayed each time:** waits in a parallel branch, signals that come over five minutes apart, waits for a child that needs its parent's room, and all runs of the TypeScript SDK.

## Waiting for children in turn

A parent was yielded at each wait for a child, since only a run that nobody holds lends its permits. So 500 rounds took 500 replays, at a cost that grew with their square.
From format 13 the worker asks to stay, and home decides. It takes the run away at once if the child is known to share a limit with it, and later if a held descendant
turns out to need its room. No code runs during a stay, so home does not wait for the worker, which hears that its hold is gone.

| option | |
|---|---|
| Stay, whatever the permits | A prototype's figures: the worker's CPU for a round fell from 11.5 to 1.2 ms. But a child under its parent's limit would wait for up to five minutes. |
| Stay only without permits | Not built. Any parent under a limit would stay quadratic, though most children need none of its room. |
| Lend the permits while staying | Not built. The worker would have to wait for them again before it runs code, which is a second way to get room back. So a parent whose children share its limit is still replayed for each. |

`stress long --kind agent --rounds 500` has four parents, whose rounds are a call with 8 KB and a child. One run each, on three crowded cores, with under 1% stolen:

| | activations | CPU for a round: the worker, the nodes, ms | s | a node's memory, MB |
|---|---|---|---|---|
| yielded | 2,003 | 5.4, 11.8 | 16.8 | 843 |
| staying | 88 | 1.0, 6.7 | 9.3 | 268 |

The 88 are the rounds before a history counts as long. Python's runs are held by the Go worker in a node, and gain alike: a test counts their activations.
