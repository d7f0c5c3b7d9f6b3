# Signals in races, popped jobs and slow calls in format 13

Found by an independent test of [the three rules for steps](../design/three-rules-for-steps.md), on real processes.

## JB1: the loss of one job excused every other (fixed)

A run held a parcel, lost a second job, and handled that `lease_lost`. Its parcel's lease then ran out, another consumer shipped it, and
the run shipped it too. It took no fault, in Go and TypeScript.

**Cause.** Any step that failed as `lease_lost` marked all held jobs as reported, live ones too, and the next pop stopped extending them.
A join took that mark even from a race's loser, whose error nobody sees.

**Fix.** A failure reports only the jobs that its message names, and those that were popped in the same steps. A call that is not made names all
that are lost. A loser's report ends with its arm. Tests: `TestALostJobExcusesNoOther`, and five rows of `TestAPoppedJobIsHeldUntilItIsAckedOrReleased`.

**Rejected.** Failing every call until a lost job is released: the last release's programs could not report the loss. Excusing only the named
job: a refused ack names one job of a batch, so a loop would give up its next batch for the rest of the last one.

**Left.** A loop that catches `lease_lost` and goes on with the same batch makes calls for the batch's other jobs. The guide says so.

## OD2 and OD3: a hung call beside an abandoned one holds up the other branches

In Go and Python, abandoned code keeps its branch's goroutine. So the run is handed back once the other branches have finished their steps, and
none begins another. If one of those is in a call that hangs under the default time-out, that is never. The last release went on after five minutes.

**OD2.** Not even a branch that was only a deadline could win the race. A win is now recorded while the run stands down, and that ends the hung call's
wait. Test: `TestARaceIsWonBesideAnAbandonedCall`.

**OD3.** Any other step still waits, and so does the abandoned branch, since its replay would abandon the overdue call. The run is listed as stuck, and a
`Timeout` on the hung call avoids it. TypeScript goes on. [Format 14 fixed that](OD3-a-hung-call-held-up-other-branches.md).

## What held

- 16,000 races of five signals each, and as many runs with a popped job beside a rival, while nodes were killed and frozen, workers were killed and a partition
  was split. That was three runs: before the fixes, and after each. Each signal was used once or listed, and no first call followed a rival's ack.
- Nineteen calls of 345 s in the three SDKs, with compensations among them, through a split and a node's death. Each began once, and was listed as stuck.
  A first try never came to the time-out: the machine was so crowded that workers lost their leases, and the calls then began again.
- Watchdogs of `c0b31c01` that had waited twice went on through the upgrade, the deploy and the raise. One with 9,000 heartbeats listed them all in 145 ms.

## Leads

- Python's steps are run by its node. So the rules reach Python workers of `c0b31c01` with the nodes' upgrade, before any deploy or raise.
- A job that was acked in a call's code costs one refused extension after each replay. After 1,500 of them the next job took 396 ms, against 31 in `c0b31c01`, in one run each.
- A race's loser that was told of the loss of the forking branch's job, and then popped another, dropped the first for that branch too. That is [AG5](fixes-of-runs-in-format-13.md).
- Only read: a lapsed lease's mark stays for 30 days. After a longer wait, and a call or a payload before it, the loss is taken for the run's own ack.
