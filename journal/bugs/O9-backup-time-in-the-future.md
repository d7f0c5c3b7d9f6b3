# O9: one backup through a fast clock silenced the alert for old backups

Found by the review of the whole system at `83aab9c`.

## How it showed

After a backup through a node whose clock was a year ahead, no later backup changed the time of the last one.

## Cause

`Record` kept the highest time for ever.

## Fix

`Record` replaces a stored time that lies in the future.

## Test

`TestOneWrongClockDoesNotSpoilTheTimeOfTheLastBackupForGood`.

## Cost

A backup through a slow clock now lowers the time until the next one, which can only make the alert fire early.

## Relatives

- The wrong time stayed in that backup's own manifest, which so claimed writes that it lacked. A backup now has the median of its leaders' log times: `TestABackupThroughAWrongClockHasTheTrueTime`.
