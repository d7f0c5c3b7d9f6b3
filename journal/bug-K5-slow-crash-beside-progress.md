# K5: a call that killed its workers was never caught while another branch went on

## How it showed

One branch's call ended its process after a second, and another recorded a step every 200 ms. After 14 deaths the run looked healthy.

## Cause

A recorded step of any branch set the growth of probations back, and home knew nothing of a branch that had never recorded a step.

## Fix

From its second lost lease on, a run with live branches opens its calls before they begin. A call that is open at a loss is marked, and while it has not ended an attempt, other branches' steps do not set the growth back. If the calls end between kills, probations stay short as before.

## Test

`TestOnlyACallThatKeepsBeingCutShortOutweighsTheStepsOfOtherBranches`.

## Cost

One more commit for each call of such a run, until its main line gets on. It takes about two more deaths than without the other branch. Format: one more field in an open step.

## Relatives

- A run that lets go in order to wait has no call under way, so it is rightly cleared then.
- The code of a `Commit` is not opened first. One that slowly kills its worker beside a branch that goes on is still not caught.

## Review

A second reader ran real workers that die a second into the code of a `Commit`. Alone, the run was paused after 6 deaths. Beside a branch that goes on it had killed 14, and looked healthy.
That is a known issue (`TestACommitThatKillsItsWorkersIsPausedThoughAnotherBranchGoesOn`). A fix needs both SDKs to open such steps first. A bound on how often other branches
may set the growth back would need neither, but could pause a sound run whose workers are often killed.
