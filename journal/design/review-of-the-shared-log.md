# A review of the node's log

It found [two faults](../bugs/a-failing-node-log-stops-replicas-again.md). `Detach`, and a power cut or an error at each step of `mend`, got tests and were sound.

| changed test | verdict, from reading |
|---|---|
| `trials.rot` | As strict. It flips a bit of an entry that counts, and fails if it finds none. |
| the simulator's `rewindFolder` and `damage` | Stricter: one is a new fault, and the other reaches more files. |
| verify's `flipBits` | As strict. A third of its flips now go to the node's log. |

One weakness is left. After a crash, damage in any note refuses every replica that was sharing, even if that note counts no more.
On a single node that means a restore, where format 5 would have lost only the partition with the damage. A sequel says after which note its log goes on, so a start could skip older damage.

Of the simulator's seeds 774100 to 774129, run with invariants before this fix, five failed, and those are open. The process of 774124 was killed.
774100, 774102, 774113 and 774115 ran out of time waiting for clients. We replayed only the last: pushes to the queue of runs were still being let in, about two a second, probably by its bound on the backlog.
