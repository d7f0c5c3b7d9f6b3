# No side of a tie is given up

**The problem.** Damaged memory can leave one right replica against a wrong leader and its copies. A drain, a move that had begun, or the loss of a node then replaced the right one.
Three repairs in the directory each bred the next bug ([TE1](../bugs/TE1-a-lowering-gives-up-the-only-sound-copy.md), [TLL1 and TLL2](../bugs/TLL1-TLL2-a-tie-was-forgotten.md)).

| option | why not |
|---|---|
| The directory goes by statuses, as before. | They are seconds old, restarts forget them, and a move that has begun does not ask again. |
| The layout keeps the tie. | A move can end before any comparison has shown the tie. Calling a move off races with its end. |
| A voter goes only once all are proven to agree. | A busy follower copies its leader's rows, so after a checker's death there is no proof. No dead node could be replaced. |
| The move goes on, and the folder is kept. | The alarm ends, and the right state can never lead again. |

**The rule** is at the one step where a voter loses its seat, in the leader (`replica/tie.go`). It logs a comparison first. A voter that differs and is not outvoted stays, and while any differ, so do all that answer and are not outvoted.
Each replica keeps its disputes in its state and sends them with its digests, which covers restarts, silent nodes and a leader that missed the comparison.
A side that the log has left behind gets its snapshot, and first sets its state aside, with an alarm. Refusing the snapshot was tried, and [stopped the group](../bugs/UF1-a-side-without-a-snapshot-stopped-its-group.md).
The operator ends a dispute by emptying a disk, or by removing a node that is lost.

**What followed from it.**
- An outvoted replica now stops during a move too. Otherwise it would hold the move for ever.
- A learner that differs from its leader is dropped, and joins again.
- That first change let a lowering to one replica choose a voter that had just stopped, and the group hung in its joint table. The seeded test found it, in 7 of 600 seeds even after a first repair. A voter whose node has joined anew no longer counts as keeping up.

**Costs.** A sound move logs one more entry, and waits a round trip for it. A voter that is heard from but does not apply delays the move by 5 s. A group whose lost node is a side stays at two working replicas until an operator acts.

**What no rule can know.** A node that dies before any comparison has shown its difference is replaced. While a node of the last release leads, the group goes by that release's rules, and such a node sets nothing aside.
