# K4: a fork repeated a compensation that was under way

Found by the review of the whole system at `83aab9c`.

## How it showed

A run was paused while its refund hung, and forked from after the charge. The fork refunded again under a new key, or shipped the goods.

## Cause

A call left no record until its attempt ended, so the partition did not know that the run had begun to compensate.

## Fix

Both SDKs open a compensating call before its code starts. The partition already refused a fork of a run that has had such a step open. The rule is in `docs/protocol.md`.

## Test

`TestAForkRepeatsNoCompensationThatWasUnderWay`, and the story `stuck-calls` for both SDKs.

## Cost

One more commit for each compensating call. Speed was not measured.

## Relatives

- After a terminate, or the death of the worker, the open step is known in the same way.
- A forward call that was under way is made again by a fork, as is every call after its starting point. That is what a fork is for, but the operator could not see it. A run that a worker held at a pause or a terminate is now described as `unsettled` (`TestAStoppedRunSaysWhetherItMayHaveAnUnrecordedCall`). The fork is not refused, since a terminated run could then never be forked, but it is paused before its first call: see below.
- A fork that terminated its source left the signals that had come with a start, so a third run began beside the fork. They are now undelivered, as after any terminate. `TestASignalWithAStartReachesARunHoweverThatEnds` had demanded that third run, and now forbids it.

## Review

A second reader found that the description alone did not keep a fork from repeating the forward call under a new key. A fork of a run that may have begun a call without
an event now opens its calls first, and is paused before the first, once. A resume lets it go on. That covers a holder at the pause or terminate, a lost holder, an open call,
a call that waits for its next attempt, and a fork of such a fork. A run whose main line waits is not in doubt. The fork cannot take the source's key, since it may be there to make another call.

`TestAForkIsHeldBeforeItsFirstCallOnlyIfItsSourceMayHaveAnUnrecordedOne` failed before this, and the story `stuck-calls` has the case for both SDKs.
The cost is one more field in a run's row, and a resume for such a fork, even if its source had begun no call. The check of promise 4o accepts that pause, and only for a fork.

A later reader forked a run that had lost a holder and then completed, and that fork was rightly not held. The check of promise 4o is wider than the rule: it accepts that pause for any fork, and more than once.
The record does not show whether a worker held the source at the time.
