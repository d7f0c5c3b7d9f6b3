# Joining, leaving and restarting

A node used to get its id and its replicas at the founding, and keep them for life. Now nodes are added and removed,
and replicas come and go. Except where there is a number, these choices were reasoned, and the alternatives not built.

## The address says who an empty node is

An empty node that is told to `--join` may be new, may have lost its disk, or may have crashed halfway through an
earlier join. A token of its own, written before it asks, would tell the third from the first, but is lost in the
second. The layout already maps addresses to ids, and that covers all three: a known address takes up its old id, and an
unknown one gets `last_node + 1`. Nothing is written before the answer, so a crash anywhere means asking again.
Taking up an old id is safe, because empty replicas rejoin their groups as new members ([old-disks.md](old-disks.md)).

- It asks the directory first, since a member's copy may still list an address that was removed, and the newcomer
  would take a dead id. But a known address does not wait for the directory, which may be waiting for this very node.
- Only a node named in `--join` can lead to a new id. One that merely calls can only give an old place back.
- A folder that has replicas and no identity never gets a new id. A new node hosts nothing, and would delete them.
- A node that is reserved for a founding does not ask, so all founders can be started with the same `--join`.

**Many at once.** If each ran its own compare-and-swap, n joiners could cost n² tries, each with the whole layout in it.
So all apply to the first of the directory's nodes that answers, and that puts all who are waiting into one change.

**A lone node** may restart under another address, and then writes that into the layout. Nodes on loopback and nodes that
are not cannot be mixed, and the joiner's log says which of them to restart, and how. With two or more nodes an
address cannot change: the way to do that is to add a node and remove one. A cluster's first newcomer must be named in the first node's `--join`,
[so that an old copy of its folder waits](two-histories.md#when-a-lone-voter-may-start).

## Only the directory can have a replica deleted

The first rule was: delete a folder when the node's layout knows the partition and does not list the node. But a
node's layout can be older than its folders. It is saved lazily, and a damaged identity is learned again from whichever
peer answers. Either would have deleted a voter, or the only copy. Saving before each start mends the first case and
not the second. So the node's own layout only *stops* a replica. Before it deletes one it reads the directory,
linearizably, and while that is down the folder stays (`TestAnOldLayoutDeletesNoReplica`). The delete is one synced
rename, and the files go afterwards.

A node that finds itself missing from a newer layout saves that, says so and exits. It deletes nothing, since it
may have been removed while it was thought dead. An old copy of its folder starts, is refused every link by those who
know, and is told by the first of them.

## Stopping

On SIGTERM a node hands over what it leads, refuses new clients, gives unary requests half a second, and closes. The plan
had one more step: a message that tells clients to connect elsewhere while the old connection still works. We measured
without it first. In a rolling restart at the peak rate the longest gap was 17 ms, against a target of 250, so it was never built. A
closed connection is noticed at once, and what was in flight is sent again, as after any break.

What makes a rolling restart safe is the wait between nodes. A restarted replica calls itself a follower as soon as it
knows of a leader, while it may still be catching up. `keelson cluster wait` also wants each replica to have applied what
its leader had committed at the look before, 100 ms earlier.
