# G6: a stale read lacked the steps of a run that was seen to end

Found by the review of the whole system at `83aab9c`.

## How it showed

A client saw a run as completed in a list, or had a signal refused as `run_ended`. Its next stale read, from a follower of another partition that lagged, lacked what the run's last step had written.

## Cause

Only four kinds of reply made the next stale read linearizable, and these were not among them.

## Fix

A list with a run that has ended, a count of runs, and the refusals `run_ended`, `wrong_status` and `already_exists` do so too, in both SDKs.

## Test

`TestAStaleReadAfterTheEndOfARunIsLinearizable`, in the conformance suite. It looks at what the SDK asks for, and so needs no follower that lags.

## Cost

After each such reply, one more stale read in each partition needs its leader.

## Relatives

The end of any wait counts too, so a parent's stale read after `Child.Wait` has the child's steps.

## Review

A second reader added the end of a wait to the conformance test, as a reply that a proxy makes up, and the count to `TestAStaleReadAsksTheLeaderAfterAnyNewsOfARunsSteps`. Each fails when its part of the fix is taken out. No run with a real child and a follower that lags was made.
