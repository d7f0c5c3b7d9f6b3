# Y1: an input was stamped with the version of a worker that had not made it

Found by a tester of the fix for lead 15, on real processes.

## How it showed

Version 2 removed a field from a workflow's input. During the roll-out a version 2 worker died with a run, and version 1 continued that as new, with the field. Version 2 then blocked the run for ever, and said that it had made the input itself.

## Cause

The input got the highest version among the run's holders since it was last settled. That did no harm until the fix for lead 15 made an equal version block the run too.

## Fix

A run notes the version of its present holder, and its input gets that.

## Test

`TestAnInputHasTheVersionOfTheHolderThatMadeIt`.

## Cost

Format: one more field in a run's row.
