# A3: a fork's wait timed out a day late after a signal that was set aside

Found by a second reader who tried to break an earlier fix.

## How it showed

A wait began while one clock was a day ahead, and its first signal did not decode. The run was forked from the wait that followed, and the fork's time-out was a day away.

## Cause

The fix of [C4](C3-C4-C5-Q11-one-wrong-clock.md) keeps the wait's doubt in the run's row, and a fork copied only the history.

## Fix

The main line keeps the doubts of signals that were set aside until the run continues as new, and a fork copies those of the steps that it copies.

## Test

`TestAForkKeepsATimeoutPastASignalThatWasSetAsideWhileClocksDisagreed`, which failed without the fix.

## Cost

A run's row grows by a few numbers for each signal that is set aside in a wait which began while clocks disagreed. Speed was not measured.

## Relatives

A fork cannot begin within a branch. The SDKs are unchanged.
