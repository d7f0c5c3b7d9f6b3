# Children end with their parents, by a scope that the view keeps

The rule was given: a parent's cancel, failure or termination reaches every unfinished child that it created, unless the child
was started to outlive it, and compensations wait for those children. [The bug](../bugs/PU1-canceled-parent-leaves-its-children.md)
says why. This is about where the rule lives. The options were compared by reading, and only the chosen ones were built.

## Which runs belong to a parent

| option | why not, or why |
|---|---|
| The `Child` rows, which a parent has anyway | A continue-as-new voids them, and a fork copies only some. Each hand-over would rewrite up to 10,000 rows, and more for a run that gathers children over many generations. They also stand for runs that a start has only used. |
| The child's first follower | A later run with the parent's id takes that place when it attaches, and would inherit the right to cancel. |
| **A scope with a number, and a row for each member** | A hand-over moves one number. The rows go as the children end, so nothing has to sweep them, and they outlast a parent that is replaced. |

Each child costs one row more, two writes of the scope's row, and one message at its end. That message could have ridden on the
one with the child's result, but a failed child must stay in the scope until its own children have ended. Otherwise a child
without compensations ends at once, and the refund overtakes a grandchild's payment. A run without children reads and writes no
row more.

## How compensations wait

| option | why not, or why |
|---|---|
| The SDK takes a wait step before the first compensation | Each SDK needs the rule, older workers would not wait, histories would differ between them, and a full history has no room. |
| Answer `too_early` | The worker would keep the run in memory for as long as a child takes. |
| Pause the run | A cancel or a resume would end the wait by accident. |
| **Answer `yielded`, and keep the run out of the line** | Every SDK already drops a run at that answer, and opens a compensating call before making it. Nothing is recorded. It costs one replay. |

## What went wrong on the way

- Orders beyond the first batch of 128 first went on the agenda of deadlines. The test of a wide tree carries only messages,
  and found runs that were not yet canceled. They now go on as a message from the scope to itself, like the rest of a cancel.
- A child's step can replace its own parent. Handled at once, the termination would end the child in the middle of that step.
  So a termination always goes through the outbox.
- The first design terminated the children whose starts a fork had not copied. That would tear their work with no compensation,
  and a fork that uses the existing run would find it dead. A fork now takes all of them.
- The random test left a message in an outbox in 2 of 40 seeds. When a child's end passed to a fork, the source kept its row,
  and sent a needless notice at its removal. The row now goes with the end.

## What is left

- A canceled child needs a worker and its permits to end. If its parent holds the last permit of a limit that both need, the
  compensations wait for an operator. Ending a child that has not begun without running its code was rejected, since a cancel
  promises that the code decides how a run ends.
- The fork of a child [takes its place](../bugs/fork-of-a-child-escapes-its-parent.md) only if it ends that child.
- A recovery can lose the parent's record of a start, or the end of a child that has already left its scope. Such a child is in no
  scope, unless the parent repeats the start.
