# The check from outside

`make chaos` and the simulator were written by people who know the code, and share its blind spots. `verify/` was written from the documents alone,
without reading the implementation or its tests. [verification.md](../docs/verification.md) has what it found.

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
  that there were when its wait began, with the same limit, and after it has spoiled a disk only for that node's. The narrow check had hidden [a real bug](bugs.md#a-saturated-leader-rebuilt-its-replicas-too-slowly).
- That a proxy is transparent while its node starts. It accepts connections first, so founding has to be repeated.

## What it does not see

It takes the time of a worker's lease check from the SDK's observer, since no clock of its own can tell a late start from a frozen one.
A lease is known only to within its pop and its next pop, so one that is cut short by less than those round trips goes unnoticed.
