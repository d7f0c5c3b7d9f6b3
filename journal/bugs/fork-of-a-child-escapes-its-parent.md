# The fork of a child escaped its parent

**Problem.** An operator paused a child and forked it with its effects. The source was terminated, so the parent's wait failed, and
the parent refunded while the fork paid. It was found by reading, and eight tests in `stand_in_test.go` then failed.

**Decision.** A fork that ends an unfinished child gets its membership and its followers. The options were compared by reading.

| option | why not, or why |
|---|---|
| Tell the parent the fork's id | An order can cross that message, and a recovery can lose it. The parent's history and its forks would still name the source. |
| A table from the source's id to the fork | It is one more kind of row to split and expire, and must be scanned, since not every notice has a uid. |
| **The source's row leads to the fork** | Both have one slot, and every look-up finds the source already. Its row is kept for as long as the fork's. |

A parent sends its cancel once, so the fork inherits one that its source has had. The row does not say who has sent it.

**What is left.** A fork that copies no effects does not end its source, and is nobody's child. Nor is the fork of a child that has
ended. Signals are not passed on, and the parent's description names the source.
