# V7: a run whose step's message was refused could never be ended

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
- A refused grant or return of a permit is not mended: it still takes that room from its limit.
