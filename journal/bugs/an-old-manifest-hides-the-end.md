# An old manifest hides the end of a log

This is half open. `TestAnOldManifestIsNoticed` puts back each of 30 earlier manifests of a node's log, and leaves its segments as they are.
With 11 of them, a replica's log opened without its last entries.

| manifests | why |
|---|---|
| four recent ones | A log is read only as far as the manifest's spare. Nothing looks wrong until a file that it names has been recycled. Every log is recovered by that code. |
| seven older ones | The log is found damaged, which used to refuse its replicas. [The salvage](old-damage-in-the-nodes-log.md) looks only at the named files, and takes a recycled one's chain for the end. |

No crash leaves such a folder, since a segment takes records only once a synced manifest names it. It takes a restore of single files, or a disk that loses a synced rename.
The replica then looks like one with an old disk, which its witness or its peers expose. That was read, and not tested. A lone replica has neither after a reboot.

The fix is to refuse a log if a segment that the manifest does not name has a later write. The salvage, which is new, now does that: see `TestNoSalvageStopsShortAtAnOldManifest`.
Ordinary recovery does not, because this was found after the last new change to storage for this release. So the four recent manifests still pass unnoticed.
