# Holes in the fixes of the barrier, of popped jobs and of owed refunds

Found by an independent test of those fixes, on real processes. Each find was repeated with its trigger left out, and then held.

| find | cause | rule | test |
|---|---|---|---|
| **AG1.** A child replaced its own parent, and the compensations of the run above hung: 3 of 3. `c0b31c01` went on. | The [inherited remnant](barrier-in-format-13.md) waited for terminated members that stayed for it. | A run that has ended waits 20 s at most. | `TestARefundWaitsNoLongerThanStrayCallsForAChildThatHasReplacedItsParent` |
| **AG4.** A parent was replaced twice while its child's partition was down. 10 of 10 refunds came before the child was terminated, and one child then charged. | The third run watched only the second's scope, for 20 s. | A run takes up the watches of the one that it replaces. | `TestARunWaitsForTheTerminatedChildOfARunThatWasReplacedBeforeTheLast` |
| **AG5, a.** A run popped the same job twice, and later shipped it after a rival had. Go and TypeScript, no fault. | The [report](branches-in-format-13.md) of the first lease named the job's id, and so excused the second. | A job that is popped again is held under its later lease only. | rows of `TestAPoppedJobIsHeldUntilItIsAckedOrReleased` |
| **AG5, b.** The same, after a race's loser was told of the loss and had popped another job. | That pop dropped the job, and the join took this for an ack. | No pop in an arm drops a job of the forking branch. | the same |
| **AG6.** A run with a bug in its first compensation was paused and then terminated. It had no [mark or letter](refunds-in-format-13.md). | A pause forgot why the run was blocked. | A run remembers a bug until it gets further. The first fix kept only the pause's trouble, which a resume then forgot. | a case of `TestATerminateListsWhatTheRunWasUndoing` |

**A wrong guess.** AG4 did not show at first: when the child's partition returned, the order came before any worker. It took a second
outage, of the parent's partition.

## What held

- Python's calls in a freeze of all nodes for 3, 4 or 5 s: 82 of 96 were cut short and made again, and 80 of 96 with the nodes and SDK of `c0b31c01`.
  So nothing has changed, but Python loses most of its calls to such a freeze.
- A first compensation that panics is mended behind a version, also in a parent. A call that has begun stays on its old path, with or without children.
- A run that replaces a canceled one which still waits for its child refunds after that child's call.

## Left

- **AG2.** A run that replaces one that has *ended*, as canceled or failed, does not wait for that one's canceled children: 6 of 6, in `c0b31c01` too.
  Nothing promises it, and it takes a first run without compensations. To wait could hang, since those children may need the new run's room.
  It is no loss: unlike a terminated child, a canceled one lives on, and undoes its own charge by its own compensations.
- A run passes on eight watches at most, and none once it has ended and is 20 s old.

## Leads, read and not tried

- A live run may still wait for itself: if it has replaced its great-grandparent, its parent has failed, and its grandparent has completed with a remnant.
- A completed child that lingers for a canceled descendant counts as terminated. The replacing run then waits for that one's compensations, which may need its room.
- A completed run's child that waits for that run's end, as in [the barrier's leads](barrier-in-format-13.md).
