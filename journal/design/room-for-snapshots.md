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
- **Keep the log and the vote, and delete only the state.** It is the one way for three nodes without a spare, and was not built. Such a member must never apply, stand, be an heir or set a floor, and must
  demand a snapshot even from a leader whose log reaches it. That is a new kind of member in the proof for old disks, and a new format.

So on three nodes without a spare, a sound follower still waits for an operator to grow its disk, delete enough data or add a node. It cannot help to commit meanwhile.
