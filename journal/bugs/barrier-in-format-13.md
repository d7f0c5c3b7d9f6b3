# BA2, BA3: a run that took another's place waited for only one of its calls

Found by an independent test of the barrier, on real processes.

- **BA2.** A run was replaced during a charge, and the new run by a third. That one refunded 3 to 5 s before the charge's context ended.
- **BA3.** A parent was replaced while its child charged, and the new run refunded first. That took no fault.
- Their relatives, shown in the views: a fork without effects in place of the start, a call that was already recorded as canceled,
  and a run that has waited for a detached child, which is terminated while its own child charges.

**Cause.** The new run got only `Run.stray_calls`, which the next event clears. The rest was in the old run's scope. And a terminated
child shows its call there only after the order has reached it.

**Fix.** The new run gets a remnant that watches the old scope (`inheritStrayCalls`). A terminated member counts until it has left
(`Scope.terminated_below`), for a run's followers too. So nothing waits 20 s for children that were in no call.

| option | why not |
|---|---|
| The new run takes over the scope, as a fork with effects does. | The scope may be a member of the old run's parent, which would then wait for the new run's children. |
| Wait 20 s whenever the old run had children. | It is too short if a child's partition is down, and needless nearly always. |
| Wait until the old scope has no remnants. | It was the first fix. If a child starts its ended parent again, the new run's remnant counts in that scope, and waits for itself. So it waits 20 s at most for remnants. |

**Under load.** 300 orders were canceled, terminated, replaced or forked during their charges, while nodes were killed and workers of
this release and the last were cut off. Before the fix, 119 had a live call after their refunds. After it, none had.

**What held.**

- RD1, RD3 and RD4.
- Workers that were cut off ended their calls after 7.0 to 7.5 s in Go and TypeScript, and 3.3 s in Python. The refunds came after 22 s or more.
- No SDK's long call was cut short at format 9, by the raise from 12, by splits, or by a node that was killed or frozen.
- A freeze of all nodes for 3 or 5 s cuts some short, and failed the test's check that none is. It does so for the last release's Go and
  TypeScript workers too: 16 of 32 calls, and 16 of 32 of this one's. After a kill of all nodes for as long, none was.
- Under a limit of one and kills of nodes, no run worked in the middle of a child that waited for a webhook.

**Leads, read and not tried.** [A later test](fixes-of-runs-in-format-13.md) has tried all but the second.

- A child that replaces its own live parent with a child of its own terminates all three. Their scopes may then wait for each other.
- A completed run's child that waits for that run's end, while its scope has a remnant, may form a like circle. Format 12 has that too.
- A run that is replaced twice waits only 20 s for the first run's children, which matters if their partition is down for longer.
- A run that replaces a canceled one does not wait for that one's canceled children.
- A failed parent's first compensation cannot be mended behind a version, since the run keeps its version until that is recorded.
