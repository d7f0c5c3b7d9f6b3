# A node runs the Go worker for a worker in another language

## The problem

The worker exists in Go and in TypeScript, and many bugs had to be fixed in both. Python needed workflows without a third copy.

## The options

Only the last was built. The others were judged by reading.

| option | verdict |
|---|---|
| A Go library in the Python process | It is not pure Python, and needs a wheel for each platform. |
| A node that hosts `worker/steps` with no goroutines, as [planned](step-machine.md) | That machine is only one step. Leases, claims, replay, versions, branches, time-outs and probation lie around it, and would have needed a second host. |
| A node that runs the whole worker, with a goroutine in place of each branch's code | Chosen. `node/remote` has about 850 lines, and the worker got three hooks. It costs a stack for each branch. Select, updates and races then took 10 lines there. |

A commit's reads go through the node too, by `client/txread`, which was carved out of `Tx`. So Python's commits have turns on several
keys, prefetched keys and retry rights, none of which its SDK knows of.

Each link has a driver of its own, which reaches the gateway with the token's grant. The node's shared driver may do anything, so with that
every command would have needed a second check. Closing the link's driver is also the simplest way to die as a process does.

## The lease

The node holds the lease and the process runs the code, so the two must be tied both ways.

- **A frozen process must lose it.** Each renewal and claim waits for the process to have been heard within a second. A plain time-out on
  the link would have added its length to the lease's.
- **No code may begin without it.** An attempt comes with a time on the process's own clock, made from its last ping. Delays only make
  that earlier. The node gives up neither the run nor the lease while such a time may lie ahead.
- **Silence is no failure of the code.** At first the node abandoned an attempt a second after its time-out, as a Go worker does. A process
  that was frozen just then lost an attempt that may never have begun. The node now waits for a later ping first.
- **A link's end is no hand-over.** The node could free the runs at once, but a run that has killed the process would then never
  become a suspect, and the process may still be running code. The price is that a node's restart costs its workers their leases.

## Replay

The node matches every step with the history. Asking it for each recorded step would cost a round trip apiece, so Python takes those
from its copy, and tells the node without waiting. Versions, joins and signals that were set aside still ask.

## Python's branches are not tasks

The SDK resumes a workflow's coroutine itself, and blocks the run if that awaits anything but a step. So `gather`, `asyncio.sleep` and
`asyncio.timeout` fail at once, where in a task they would work until a replay. Making each task a branch was not tried. A parallel step
needs its number of arms beforehand, and libraries that call `gather` themselves cannot be used between steps.

## What went wrong on the way

- The first audit of `failover.json` failed: nobody had reported the charges of 2 of 62,992 bookings. A last call shares a command with its
  run's end, and the node was wiped before it had told the observer. A Go worker that dies there takes the report with it too, but here the
  worker lived. With an observer, a remote call no longer runs ahead, and Python asks the node for each branch's last recorded step.
- An event loop that one step blocks would have used up the time-outs of all others, as [in TypeScript](../bugs/VV2-VV3-answers-that-wait-in-line.md).
  Pings now say who blocks it. That, and [a typo in a step](../bugs/T4-a-typo-in-a-step-failed-the-run.md), came from reading the bugs of the other SDKs.
- With all nine pairs of SDKs, the stories and the deploys starved three cores until clients could not connect. Python meets each other SDK once.

## Speed

[The SDK's page](../../sdk/python/README.md#workflows) has the figures, which had under 0.1% of stolen time. A step takes 85 to 280 µs
of Python's CPU. Nothing was tuned, since the first version passed the target of 2,000 a second.

`failover.json` passed its audit at 300 bookings a second, with 3 nodes, 2 partitions and 2 workers on three shared cores. The workers used
393 µs a step with their observers. The longest gaps were 3.4 s at the pause, 4.6 s at the isolation, and 7.0 s when two nodes lost power for 5 s.

Once, 17 threads computed for a minute while a step blocked the event loop for a minute. No lease was lost, and no call ran twice.
