# Heads: a store that trusts no list

[Backups in a bucket](buckets.md) learned all from lists, and [real servers' lists lack objects](../bugs/AR8-lists-that-lack-objects.md).
Ownership was inferred too, and [wrongly](../bugs/AR1-a-store-went-to-another-cluster.md). One object now answers both questions.

| option | verdict |
|---|---|
| Compare two lists, or a list with what was just read | Two empty lists agree. It would mend the prune, and not the restore. |
| One head that is overwritten | A frozen writer puts an old one back, whose numbers have been pruned. It needs `If-Match`, which fewer servers obey. |
| A head that each prune writes | A full store could not be pruned. |
| **Numbered heads that are never deleted, one before each backup is whole** | The newest is the one without a next. Creating it is a compare-and-swap, so an adoption and a backup's end exclude each other. |

None but the last was built. A head lists the numbers and pins that exist, and the newest base's mark. Higher numbers are unfinished, so no
prune has deleted one, and they can be followed until one is missing. Marks are followed likewise, in growing strides. Afterwards the
head is asked for again: a next one means that a prune may have made a hole.

**Costs.** A head of some hundred bytes for each backup, for ever. A request for each backup at each look at the store, 16 at a time, and
three more for each mark. Where lists are short, `archive status` asks for each unlisted mark, which is 120,000 in a default week.

**What is left.** The first head of an older store is made from lists and from asking upwards from 1, so a list that is empty just then
can hide that store's backups from it. Later heads add whatever later lists show. Objects that no list ever shows are never pruned.

## Absences

The first design asked for the head after a look, and believed the look if the head was there. That was wrong: a stopping SeaweedFS
[denies two or three requests](../bugs/TF1-TF2-TF4-absences-of-a-stopping-server.md), and the restarted one then shows the head.

| option | verdict |
|---|---|
| Ask twice | Two denials in a row were seen. |
| Begin a look again if one of its requests was repeated | A volume that comes back, or a gateway that holds requests, shows no repeat. |
| Have each command check what it concludes | Three commands had already got that wrong, each in its own way. |
| **Ask, read an object that is known, and ask again** | One outage cannot cover both questions and spare the object between them. |

Only the last was built, as `catalog.Witnessed`, which the command line puts around each store. An absence or an empty list now costs three
requests in place of one, and a command that finds no witness fails. It does not help against a store that denies one object twice while it
serves others, or against an outage from a command's first request on, where the store passes for empty.
The test with an outage at each read showed that such an outage can end within a look. So a look that finds marks and no head is repeated, and a restore first requires something to be there.

## Signs of life

A spare cannot ask the cluster whether the shipper lives, since that one may be cut off from the store. So a shipper whose mark is a
quarter late stores a beat, named after the last mark and pruned with it. One that is on time stores none.
At first a spare took over during each restart of SeaweedFS, which answers reads 15 s before it takes writes. It now tries a beat first, and
waits once more if that is slow.
Beats at first followed attempts, and [kept out a spare that could do better](../bugs/TF3-a-shipper-that-shipped-nothing-kept-its-spare-out.md).
They now stop at a failure. Beating only on progress was rejected: the packs of the partitions that can be reached are progress in each attempt.

## Reading back

Reading each pack once as it is stored would double the traffic, and find no later rot. So the shipper reads all that the newest
mark needs, 24 times for each base, at a 25th of `--rate`: 2 MiB/s by default, with 32 KiB counted for each object. A base and a day of log
of over 7 GiB together take longer than the hour, and of over 170 GiB are not read to their end. Missing objects are still found each hour.
