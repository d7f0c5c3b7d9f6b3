# TQ1, TQ3: rebuilds waited in line

An independent test of `33560efb` found both. That commit had an emptied node fetch its large replicas one after another, and was never released.

**How it showed.** A replica that waited for longer than `--replace-after` was replaced as stalled, and its sound node was shunned (TQ1).
A replica of a few kilobytes waited out a large one's copy, so a second fault stopped its partition (TQ3).

**Cause.** A replica in the line had not asked to join. So the controller saw no progress, and nobody knew its size.
By reading, a drain's second move could be given up too, one slow sender held up all groups, and a small first replica let all large ones begin together.

**Fix.** The line is gone, since [its gain was uncertain](../design/catching-up.md#rebuilds). Snapshots come side by side, within the node's one budget.

**Tests.** The finder's two checks, on real processes. The repository has no new test, as the code is deleted.
