# A request that was held back for a remote worker crashed its node

## How it showed

`TestASilentProcessLosesItsRunsAndItsLinkButNoAttempt` panicked once under the race detector, while the worker let go of a run. Only the
end of that stack was kept, and about 180 further runs did not repeat it. So the cause below was found by reading.

## Cause

The worker relies on each error of the driver having a refusal. `Remote.Await` returned a bare `ErrClosed` or a context's error. If a link
ended while a run's exit was held back for a silent process, and the lease had not ended yet, the worker looked into a nil refusal.

## Fix

Those errors have a refusal too.

## Test

`TestAnEndThatIsHeldBackIsLostWithTheLink` panics without the fix.
