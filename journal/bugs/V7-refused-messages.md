# V7: a run whose step's message was refused could never be ended

Found by the review of the whole system at `83aab9c`.

## How it showed

After `cluster refuse --force` of a step's request or outcome, a terminate was acknowledged, and the run waited for ever.

## Cause

Nobody answered a request that was given up on, home never closed a step whose outcome was, and no run ends while a step is out.

## Fix

A request that cannot be handled fails its step. An outcome that cannot closes its step, and pauses the run if the step may have had effects. And a terminated run whose step is still out after six seconds sends a probe, as after a recovery, which closes the step whatever has become of it.

## Test

`TestARunWhoseStepWasRefusedOnItsWayCanBeTerminated` and `TestAWaitForAChildFailsIfAMessageBetweenThemIsRefused`.

## Cost

Format: one more field in a run's row.

## Relatives

- The probe ends a visit whose due row was refused.
- A refused start, follow or end of a child now fails the wait for it.
- A refused grant, use or return of a permit no longer takes room from its limit: see below.

## Review

A second reader refused each message of a limit in turn, under a concurrency and under a rate. A refused grant or return kept the limit shut. The gate's counts are now kept true
without loading the work or granting anything in that item (`TestALimitLosesNoRoomToARefusedMessage`). A job's start that is refused on its way now returns its permits too, which no test shows.

Work whose own ask or grant was refused never began. Its ask is now sent again after five minutes, and the pause doubles with each failure, up to 21 hours. If the message meets the same bug,
and that is one which kills the process, an operator has to refuse it again. `TestARunWhoseGrantWasRefusedStillBegins` and `TestARunAsksAgainLessAndLessOftenWhileItsAskOrGrantIsRefused` fail without this.
A refused message that frees an order key left that key shut in the same way. To free the key at the refusal would run the code that was refused, so that message is now sent again after the same pauses.
`TestAnOrderKeyGoesOnAfterTheMessageThatFreesItWasRefused` failed without this, and `TestTheMessageThatFreesAnOrderKeyIsRepeatedLessAndLessOften` checks the pauses.
It costs a field in the message and a kind of row on the agenda. That row only sends the message. As with an ask, an operator who refuses the row itself ends the retries.

Each of the first six messages into each partition was also refused in turn, while a run with a child, a remote step and a visit was terminated, replaced twice or forked. The run always ended, and its successor began.
