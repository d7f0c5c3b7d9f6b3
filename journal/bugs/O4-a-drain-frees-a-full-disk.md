# O4: a node with a full disk never deleted the replicas that had moved away

Found by the review of the whole system at `83aab9c`.

## How it showed

The drain ended, but every replica's folder stayed, and the disk stayed full.

## Cause

The layout must be saved before a replica is deleted, and that writes a new file. So making room took room.

## Fix

The data folder has a reserve of three files. A save that finds the disk full deletes one and tries again at once, and afterwards takes back what room it can.
Other writers may get to the room first. So ordinary saves may use only the first file, and the other two are kept for the save before a deletion.

## Test

`TestADrainFreesTheRoomOnAFullDisk`.

## Cost

The reserve takes 192 KiB, or about six times the size of the layout if that is more.

## Relatives

A halt, the confirmation of a revocation and an heir's save all use the first file. An heir still needs room for its replica. A save that has failed is repeated after 10 s.
