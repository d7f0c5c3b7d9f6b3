# A command founded a new store beneath a mount point

What [PB12](PB12-beneath-a-mount.md) had left open.

**How it showed.** A backup or a shipper that started while the volume of a `file://` store was away succeeded. Its objects vanished under the volume when that came back.

**Cause.** The folder cannot tell that from a first use.

**Fix.** The cluster can. From format 14 its layout has the hashes of the last 64 folders that have had a whole backup. A command refuses such a folder if it shows nothing. To begin anew there, the operator makes the marker by hand.

| rejected | why |
|---|---|
| A flag or a command that founds | Every first use breaks, and a flag that is left in a unit brings the bug back. |
| Ask that the folder exist | A mount point does. |
| Refuse any new folder once the cluster has had a backup | It needs no field, but refuses each second store. |

**What is left.** A folder is unknown until its first backup or [adoption](TOO4-an-adopted-folder-was-not-guarded.md) in format 14, and under another path.

**Test.** `TestNoStoreIsFoundedWhileItsVolumeIsAway`.
