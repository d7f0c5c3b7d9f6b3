# R1: a replica that met an unreadable sector stayed down for good

Found by the review of the whole system at `83aab9c`.

## How it showed

A read gave EIO. The replica closed, opened a second later, read the same sector, and so on for ever. It was neither rebuilt nor replaced.

## Cause

Only the scrub took EIO for damage, and that runs only while the replica serves.

## Fix

A hosted replica reads through one file system that judges all such errors (`hosting/sectors.go`). An EIO from a read is damage if the same file gave one when the replica was last open.
So a disk that fails for a moment condemns nothing, and nor does one that fails altogether, since [a new file must work](L36-an-outage-of-reads-is-no-damage.md). Failed writes and syncs are as they were.

## Test

`TestAReplicaThatMeetsASectorThatCannotBeReadIsRebuilt`, `TestAFailedReadIsDamageOnlyIfItOutlastsAReopening`.

## Cost

The rebuild begins at the second failure, a second or more after the first. Each read passes through one more call, which was not measured.

## Relatives

- An identity file that cannot be read counts as damaged, so the node learns who it is from its peers. `TestAnIdentityThatCannotBeReadIsDamaged`.
- A quarantine's file that cannot be read twice is removed, like one that cannot be parsed.
- The simulator fails reads in `TestReadsThatFailBreakNoPromise`, which catches the mutant `bad-sector-is-no-damage`. `fault.Disk` does in `TestANodeThatCouldReadNothingForAWhileCatchesUp`.

## Review

A second reader saw `TestAFailedReadIsDamageOnlyIfItOutlastsAReopening` fail when no read counts as damage, and tried nothing else against it.
