# Room for snapshots

A snapshot lies beside the old state until it is whole, so a partition that takes over half of a disk cannot get one ([OP14, OP22](../bugs/OP14-OP22-no-room-for-a-snapshot.md)).

## The rule

**No vote and no log is given up for room.**

| the replica | what happens |
|---|---|
| has under a quarter of its headroom free, and the others commit without it | It is *spared*: it gets no entries, and takes only a snapshot that is an eighth smaller than its state and log. If the group needs it, it gets the log again. |
| has under five eighths, likewise | It takes entries only as fast as it flushes them. A leader with such a disk hands over to a follower with far more room. |
| is sound, and a snapshot fits only in the place of its state | It *empties* itself: see below. |
| is sound, and a snapshot does not fit even so | It turns the snapshot down, says why, and goes on voting. It fetches as soon as there is room. |
| is damaged, and still votes | It is rebuilt only if the leader's state fits into the free room and its own, with half of the headroom to spare. |
| has been set aside as damaged | Its folder is deleted when a snapshot is offered that fits only so. A folder from before a vouch or a recovery is kept. |
| stays stopped, damaged or off the log for `--replace-after` | It moves to a spare node that has room, and keeps its vote until that one has it. |

The offer shows that the damaged folder is not needed: its table has the new member, so the other voters have committed an entry after the folder's last.
A replica that only trails is not moved, since that adds load. Nor is one whose digest differs, which may be the sound one.

## An emptied member

One rename replaces its store with one that has only the replica's own row. Its log, term, vote, witness and applied index stay, so its reports are as true as before, and the proof for old disks
does not change. The row also names the snapshot's entry, in the field that a split's blank members have. So all that holds for those holds for it: it helps to elect no log that ends before that entry,
never stands, serves no read and is no heir. Besides, it takes and applies no entry, and its leader offers it snapshots even if the log reaches it. That needs format 14.

The snapshot's entry is committed, and is not in its log. So it could not have led, or helped to commit, without catching up first, and a majority that is not emptied has the newest committed entry.

**Cost.** While it is emptied, it is no old copy for `cluster recover`, and a vouch cannot elect a log from before that entry with its vote. A spared follower serves older stale reads, and when a second node dies,
commits wait until it has caught up. If that backlog does not fit, it stops as before. A leader makes a snapshot for it every ten seconds.

## Wrong guesses

- To spare a follower in a total shortage seemed enough. On real nodes it came just above that, took a backlog of 100 MB at once, and filled its disk with the flush. It then stopped at each opening, before it could empty itself.
  So it now flushes as it goes, and begins no flush that cannot fit while it is spared.
- A state was first weighed by the size that its store reports. A follower on real nodes then refused snapshots for good that would have freed 100 MB. Its files, its unflushed rows and its log now count.
- A snapshot could count on half of the headroom, for the ballast. But that is often only 4 MiB. It now counts on what the ballast has, and is given up if something else takes its room.

## The options that lost

- **Delete a sound state and fetch again.** [That was tried](../bugs/DK3-a-full-disk-never-followed-the-deletions.md), and taken back: another program took the room, and the group then lacked a vote.
- **Never delete a damaged folder.** A group of three would stay damaged until a read or a compaction met the block, at a moment that nobody has chosen, and would then have two voters for good.
  The price of deleting is that the folder cannot be taken back if a second node dies during the transfer. The group then waits for that node.
- **Refuse data while any voter is short.** One full disk of three would stop all writes.
- **Make it a blank member, with an empty log.** Its reports would then lack what it has acknowledged, and its leader would take it for an old disk.
