# AR6, OP18, KO6: an archive looked fresh and could not be restored

Found at `f3fb8e5f` by independent tests of the archive, and a reading of it.

## How it showed

With a nightly backup between two bases, all bases shared their objects. New backups shared objects in cold storage. A rotten pack went unnoticed until a restore.

## Cause

Sides took turns among all backups, lists dropped the storage class, and nothing was read back.

## Fix

A base takes the side that the last base lacks, and a prune keeps both. No cold object is shared or counted. The shipper reads back the newest base and its log, and on damage takes a base and stops calling later instants restorable.

## Test

`TestBasesInARowShareNoObjectWhateverLiesBetween`, `TestNoBackupSharesAColdObjectAndNoPruneCountsOne` and `TestAShipperFindsRotAndTakesABase`.
