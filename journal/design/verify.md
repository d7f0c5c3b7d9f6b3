# The check from outside

`make chaos` and the simulator were written by people who know the code, and share its blind spots. `verify/` was written from the documents alone,
without reading the implementation or its tests. [verification.md](../runs/verification-to-format-5.md) has what it found.

## Decisions

**One flat record, and a check that needs no cluster.** Clients, workers and faults write the same kind of line, with times from one machine's monotonic
clock. So the nodes may be anywhere and have any clocks, a verdict can be worked out again, and each check can be tried on a forged record.

**Every value is unique.** Whoever reads one knows which request wrote it. Most checks then need no search. Only linearizability does, and a write of
unknown outcome would stay open in it for ever. But watchers see every write, so such a write is closed when its value is first seen, and dropped if it
never is. The record of a two-minute run was checked in 1.2 s.

**A step appends its own result, which differs in each execution.** Exactly-once is then the equality of two sets, that of the streams and that of the
histories, whatever was canceled, forked or restored.

**A proxy for each node, and not for each pair.** Nodes advertise one address, so a proxy has to find out who is calling. It took three tries:

| how | what happened |
|---|---|
| Read `/proc/net/tcp` for each connection, then each node's open files. | It worked on a quiet machine. On a busy one, a cut of one node once stalled every connection for half a minute. |
| Ask `sock_diag` for the socket, then read the files. | 2 ms a connection when quiet. Under a load of 40 on 8 cores the stall came again: a cut asks about hundreds at once. |
| The same, with one look at the files for all connections that are older than it. | It is what is used. |

## Wrong guesses

- That `keelson cluster wait` shows that a damaged disk has been mended. Damage in a table that nobody has read is still there. In one run the next
  fault spoiled a second replica of the same partition, which then waited for good, as it should. The fault now ends with an empty disk. At first that came
  with no wait before it, so a replica that never mended itself would have passed. A review put the wait back.
- That a cluster can be asked to come to rest while its nodes are drained one after another. Beside Tidewell's load, three drains followed each other
  through the whole 90 s of such a wait. For a while no move or split began during one, which narrowed the check. Now a fault waits only for the replicas
  that there were when its wait began, with the same limit, and after it has spoiled a disk only for that node's. The narrow check had hidden [a real bug](../bugs/bugs.md#a-saturated-leader-rebuilt-its-replicas-too-slowly).
- That a proxy is transparent while its node starts. It accepts connections first, so founding has to be repeated.

## The second round of promises

The checks of signals, run ids, deploys and abandoned pops were also written from the documents alone. They found no fault in Keelson. Its code was read once, after the third break below.

**Suspensions are put back in when the record is loaded.** The chaos test takes the later of the two clocks, which works within one process. Here workers start at any time, and one that
starts after the wall clock was set back would disagree with the rest about the order of events. So lines keep their monotonic times, each process notes its first reading after a jump, and the
earliest note of any process says where the jump goes. No order changes, and a clock that is set back adds nothing. A schedule may skip times around a suspension, as around a slow write.

**The audit's resumes did hide something.** It had always resumed every paused run, because clients pause runs and may lose their resume. That would also have mended a run that was wrongly blamed for crashes,
or whose acknowledged resume was lost. It still resumes them, so that the other checks have ended runs to judge, but each is now judged too.

| a run broke | why |
|---|---|
| 8c, 10b and 11a | The Go SDK had just begun to store a result such as the text `2` in quotes, as the protocol says, and the audit read histories as raw bytes. |
| 1h | A new rule, that no sound request is refused as `invalid`, forgot forks from a step that their source has not reached. The rule is there because a new workload had been refused whole, and so had checked nothing. |
| 11a | A signal from an outbox waits for a run that has not started, which no document said. The guide now does, and the audit starts those runs, so that each such signal must still be accounted for. |

In the first of those runs a job became a dead letter that nobody saw, and only by luck was it not judged. The proxy holds back the end of a closed connection during any cut, so the node could not know
of a hang-up. The guarantees allow that, and so does the check now.

## What it does not see

It takes the time of a worker's lease check from the SDK's observer, since no clock of its own can tell a late start from a frozen one.
A lease is known only to within its pop and its next pop, so one that is cut short by less than those round trips goes unnoticed.
