# A second reading of segments, shared backups and transfers

It found [one bug in backups](../bugs/a-backup-that-cannot-link.md) and [one in transfers](../bugs/slow-checks-break-a-transfer.md), and none in the store.
`collect_test.go` now covers merging beyond the young files, and rewrites beside flushes, scans, clones and checkpoints.

## A chaos run that was cut short

The first run of seed 43 on segments was cut short. Its record, since deleted, showed 4,028 lost writes and 13 breaks of stream order. The guess was that it only lacked the final reads.
These runs of seed 43 bear that out. The cuts were by SIGTERM after 50 s, where the first had been by SIGHUP.

| node | run | lost writes | breaks of order | missed changes |
|---|---|---|---|---|
| with segments | cut | 1,065 | 13 | 1 |
| from before segments | cut | 1,097 | 13 | 6 |
| with segments | whole, 120 s | 0 | 0 | 0 |

Without final reads the judge fails each of the 13 streams once, and checks no order at all. Of the 1,065, 811 were starts of runs whose ends had not been read,
and 254 were jobs whose fate only the final reads would have told.
The missed changes are from the last 0.1 s before the cut.

## Seed 53 failed, and is open

Seeds 45, 47, 49 and 51 (aimed) passed at 120 s. Seed 53 failed, with a load average near 290: after a power cut everywhere, a rewound node took 91 s to rebuild, and 90 are allowed. Its record was not judged, and it was not run again.

The two busy partitions had 9 and 8 new leaders meanwhile. Those that were looked at stepped down for a stalled disk. The node gave up seven transfers, and one from another sender begins anew.
Each had about 900 files for 28 MB, and each file costs a sync. The machine may explain it, but small segments make it likelier: with a short log they come quickly, and are merged only once a minute.
The log's `missing` now counts files that are there but unconfirmed, so it does not show whether a transfer resumed.

## Tests that were altered

| tests | change | verdict |
|---|---|---|
| The store's tests of power loss, full disks, damage and clones | They take a script, and the old one has the same rounds and options. | As strict. |
| `TestAgainstMap` | Its keys come from a field, which has the old generator. | As strict. |
| `TestKeptRowIsNotReadFromDisk` | A field was renamed. | As strict. |
| `TestSnapshotGoesOnFromTheFilesThatArrived` | It runs in both formats, and counts only chunks with data, since an empty one now confirms a copy. | As strict. |
| `TestDamagedChunkIsFetchedAgain`, `TestDamageAfterASnapshotWasCheckedDoesNotSpread` | They run in both formats. In the newest, the second's damage comes before the check, so only the oldest tries the receiver's sum. | As strict. |
| The replica's tests of a raise | They raise to the newest format, since the numbers have a gap. | As strict. |

## Not tried at scale

An offer lists every file, and is sent ten times a second throughout a transfer. Segments of 4 MiB or more are never merged, so a terabyte may be 250,000 files,
and an offer 5 MB. `keepIntact` also searches that list once for each file that it has.

Its record was judged later. Besides what the missing final reads explain, two keys were not linearizable and a stale read went back. The checker takes the order of writes from
the watches, which the failure had cut off. With the last 12 s of those two keys taken as unknown, both checks held. The slow rebuild remains open.
