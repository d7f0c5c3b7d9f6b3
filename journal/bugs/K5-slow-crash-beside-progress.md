# K5: a call that killed its workers was never caught while another branch went on

Found by the review of the whole system at `83aab9c`.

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
- The code of a `Commit` could do the same, and is now caught in the same way: see below.

## Review

A second reader ran real workers that die a second into the code of a `Commit`. Alone, the run was paused after 6 deaths. Beside a branch that goes on it had killed 14, and looked healthy.
Both SDKs now open such a run's commits first too, when its activation has the new field `open_commits_first`, and home marks them as it does calls. The marks have moved from the open step to the run's losses, since a claim closes an open commit. That costs one more entry for each commit in
a branch of such a run. The tests are `TestACommitThatKillsItsWorkersIsPausedThoughAnotherBranchGoesOn` and, for both SDKs, `TestASuspectsCommitsInBranchesAreOpenedFirst`.
