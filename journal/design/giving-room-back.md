# Giving room back

Values of 256 bytes or more lie in blob files, and one that is alive pins its file. So deleting half of them [freed nothing](../bugs/OY3-deleted-large-values-keep-their-room.md).

## The rule

Pebble rewrites its emptiest blob file, and then the next, until a quarter of all their bytes is dead, or an eighth on a nearly full disk. With room, it does so only after a quiet table has been tidied
or a split's rows purged, so steady traffic pays nothing. A rewrite needs room only for the living part of one file, and a node makes one at a time.

A rewritten file has a new name, which older builds' scrubs would miss and call damage. So a store allows it only once it has flushed format 14.

Iterators keep replaced files on the disk until a flush ends, and an idle store makes none. So a replica's tick closes them after such work.

## What Pebble cannot survive

| in a rewrite | so |
|---|---|
| It panics at an error as it finishes the file, and no later write could tell it that the file is not whole. | A rewrite is never given up. Its room is checked before it begins, and a failed write stops the store, as one of a flush does. |
| It keeps its buffers after a failed read, and by its code then panics. | The whole input is verified just before. A read that fails only the second time would still end the process, and lose nothing. |
| It reports errors only to a listener, and tries again at once. | The listener fails the store, or puts rewrites off until the tidier's next round. |

## What else was weighed

| option | why not |
|---|---|
| Let the tidier's compaction copy the living values | With scattered keys each table file points into every blob file, so nothing is freed until all is copied. |
| Give a rewrite up when the room runs short, as a compaction is | This was built first, and its test met the panic above. |
| Cut level 0 into slices, so that tombstones of small scattered keys can be compacted in little room | Not built. Pebble prefers its own compactions, and if the level below is empty they would copy all of level 0 before they free any. So that compaction still needs the room that the node keeps for it. |
