# TX1 to TX5: a spared follower did worse than one that takes entries to its last byte

An independent test of the second fix of [DK3](DK3-a-full-disk-never-followed-the-deletions.md) found them, before any release had it.

| id | how it showed | cause |
|---|---|---|
| TX1 | A follower with 22 MiB free never followed the erasure of two fifths of its partition. | It got no entries, and waited for a smaller snapshot. Its leader had room, and so kept its files. |
| TX2 | One that was spared before the raise never made room. | To delete its state it needed format 14, and the raise is an entry. |
| TX3 | One that could have kept up fell off the log, and the leader's death then stopped the partition. | It was spared by its free room alone, and a snapshot of the same size never fits. |
| TX4 | A sound replica deleted its state and stayed empty, and another node's death then stopped the partition. | The node's other replica took the room. |
| TX5 | Beside an emptied replica, a vouch for an older disk elected nobody, and `cluster recover` advised a vouch. | A vouch did not lift that replica's floor. |

**Fix.** Sparing and emptying [were taken back](../design/room-for-snapshots.md#sparing-and-emptying), after a narrower rule had failed TX4 too. With them went the handover of a leader whose disk is full, and a tighter limit on snapshots.

**Cost.** DK3 and the rest of OP14 are open again. TX4's load fills the disk to its last byte, so its replicas there stop, as in DK3.
Another node's death then stops both partitions, also without the deletion. `f3fb8e5f` does the same, and sparing did not.

**Tests.** Those of `replica/full_follower_test.go`, one for each find and in this order.
