# Damage to a note that nobody needed cost a node all its busy replicas

After a crash, one bad record in the node's log refused every replica that was sharing it, though most notes are long filed. A lone node then needed a restore.

| option | verdict |
|---|---|
| Skip the damage at the start, and go on writing that log. | It changes the recovery that every log shares, and each later start must know of the hole. |
| Read the intact end, only for a replica that would be refused, and have it file its notes at once. | Chosen. No file changes its meaning, and a sound start runs none of it. |

The intact end is the chain of checksums back from the newest write. A replica is salvaged if its sequel names a note at or after the damage, or if that end has its whole account.
Other replicas may have replaced the log before this one is opened, so `damaged-log` is read too.

It still refuses if the manifest is bad, if the head or the spare is missing or short, or if either of the last two writes is not intact. So it does if a note shows the folder to be old.
As in any log, a last write whose every header has rotted passes for one that was never made.

`TestWhateverIsDamagedALogIsWholeOrRefused` spoils random records in 300 crashes. Before, 251 logs were refused. Now 78 are, and every other has all its entries.

`TestDamageToTheSharedLogTouchesAllThatUseItAndNoOther` has the same checks, and two of its faults changed. It flipped bits in the first record, which one of its groups never needed, and now does so in the second.
And it removed a file without a sync, so the next crash brought that back, and the group was rightly salvaged. We first took that for a fault of the fix.
