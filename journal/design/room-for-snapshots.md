# Room for snapshots

A snapshot lies beside the old state until it is whole, so a partition that takes over half of a disk cannot get one ([OP14, OP22](../bugs/OP14-OP22-no-room-for-a-snapshot.md)).

## The rule

**No sound state is deleted for room.**

| the replica | what happens |
|---|---|
| is sound, and has fallen off its leader's log | It turns the snapshot down, says why, and goes on voting. It fetches as soon as there is room. |
| is damaged, and still votes | It is rebuilt only if the leader's state fits into the free room and its own, with half of the headroom to spare. |
| has been set aside as damaged | Its folder is deleted when a snapshot is offered that fits only so. A folder from before a vouch or a recovery is kept. |
| stays stopped, damaged or off the log for `--replace-after` | It moves to a spare node that has room, and keeps its vote until that one has it. |

The offer shows that the damaged folder is not needed: its table has the new member, so the other voters have committed an entry after the folder's last.
A replica that only trails is not moved, since that adds load. Nor is one whose digest differs, which may be the sound one.

## The options that lost

- **Delete a sound state and fetch again.** [That was tried](../bugs/DK3-a-full-disk-never-followed-the-deletions.md), and taken back: another program took the room, and the group then lacked a vote.
- **Never delete a damaged folder.** A group of three would stay damaged until a read or a compaction met the block, at a moment that nobody has chosen, and would then have two voters for good.
  The price of deleting is that the folder cannot be taken back if a second node dies during the transfer. The group then waits for that node.
- **Keep the log and the vote, and delete only the state.** It is the one way for three nodes without a spare. It was built, and taken back: see below.

So on three nodes without a spare, a sound follower still waits for an operator to grow its disk, delete enough data or add a node. It cannot help to commit meanwhile.

## Sparing and emptying

[This patch](../alternatives/spare-and-empty.patch) ends DK3 and the rest of OP14. A follower with under a quarter of its headroom is *spared*: while the others commit without it, it gets no entries, and takes only a snapshot
that is an eighth smaller than its state and log. If that fits only in the place of its state, it *empties* itself. One rename replaces its store with one that has only the replica's own row, and its log, term, vote and witness stay.
Like a split's blank member, it then helps to elect no log that ends before the snapshot's entry. That entry is committed and is not in its log, so a majority that is not emptied has the newest committed entry.

It lost nothing in any test, but [did worse than no fix](../bugs/TX1-TX5-a-spared-follower-did-worse.md) in five ways. [A prototype](../alternatives/spare-at-the-last-byte.patch) then spared a follower only from its own format 14 on,
and only once what waits for a flush takes all that is free. It also counted an emptied replica's snapshot as used room for the node's others. Each was run once, on real nodes and a crowded machine:

| case | spared at a quarter | the prototype | neither, as now |
|---|---|---|---|
| DK3: appends fill the smallest disk, and all are deleted | comes back | comes back | stays full |
| The same with keys, of which half are deleted | comes back | comes back | not run |
| TX1: two fifths are erased, with 22 MiB free | stays full | follows | follows |
| TX2: the disk fills before the raise | stays full | follows | follows |
| TX3: overwrites with 24 MiB free, and the leader dies | partition stops | goes on | goes on |
| TX4: one partition fills the disk, the other shrinks, and a node dies | partition stops | partition stops | both replicas have stopped before, as in DK3 |

In the prototype's TX4, the other replica still took 70 MiB or more, and the emptied one gave up its snapshot a second after it had begun. We did not find out how the room got past the count.
So sparing late looks right, and emptying is the hard part. A third attempt needs room that is really set aside, also over a restart, and let go if the snapshot outgrows it. A vouch must lift an emptied member's floor, too.

### Wrong guesses

- To spare a follower in a total shortage seemed enough. On real nodes it came just above that, took a backlog of 100 MB at once, and filled its disk with the flush. It then stopped at each opening, before it could empty itself.
- A state was first weighed by the size that its store reports. A follower then refused snapshots that would have freed 100 MB. Its files, its unflushed rows and its log all count.
- Sparing seemed free, since a follower whose backlog does not fit "stops as before". But before, there was no backlog.
- We expected the prototype to spare a follower for good over rows that compress well, since they count at their size in memory. With 12 MiB free and 30 MB of zeros, it kept up.
