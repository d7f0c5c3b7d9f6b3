# A step as a state machine

**The problem.** The Go worker and the simulator each had the loops by which a step gets its outcome: attempts, repeats of a step that is too early, awaits and visits. So the simulator checked a copy, and the two had drifted. The copy handed a fenced run back at once, and tried an earlier holder's remote step again without awaiting it.

**The design.** `worker/steps` has those loops as states. It takes an answer and gives the next action. Its host runs code, checks the lease, keeps the clock and decides what stays in memory. It costs [no CPU that we could measure](cheap-workers.md).

Blocking code over an interface would have been shorter, and would have served the simulator, whose tasks are coroutines. But a node that runs steps for a remote worker should need no goroutine for each. A machine can also be left and taken up again, which is just what a call that runs ahead of its record needs, and so does code that is abandoned.

The simulator still has its own leases, claims and replay.

## A step that carries the next wait

| the step before the wait | carried? | why |
|---|---|---|
| a call of the main line | yes | Its outcome was already given to the code [ahead of its record](commands-per-booking.md). |
| the same, in a worker with an observer | no | The observer is promised every step. If the worker died before the answer, the next would take the call for one that has been seen. |
| a commit | no | The wait is known only once the code has gone on, and the log may yet refuse the commit. |

So a loop of a signal and a call takes one command and one commit fewer in each round. **The booking gains nothing**, since its wait follows a commit. A prototype that let the code run past local commits saved 2 to 6 µs a step and 8 to 16% of the p50.

Home takes the wait as if it had come in the next command. If it refuses the wait, the call stands, and the worker sends the wait by itself.
