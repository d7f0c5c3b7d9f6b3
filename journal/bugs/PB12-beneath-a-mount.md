# PB12: the shipper wrote beneath a mount that had gone

Found at `f3fb8e5f` by an independent test of backups.

## How it showed

Three marks went to the disk beneath, and nothing later could be restored, while the metrics were fresh.

## Cause

Each write made all missing folders.

## Fix

A folder takes objects only while its marker is there, which only a command's start makes. Before each mark the shipper asks for the head and the mark before. A command that starts while the volume is away was [mended later](a-store-beneath-a-mount-point.md).

## Test

`TestAShipperWaitsForAFolderThatIsAway`.
