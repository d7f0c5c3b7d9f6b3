# A backup failed if it could not link a file, and blamed a sound node

Found by reading. A later backup took files from an earlier one with Pebble's `LinkOrCopy`, which does not copy after `EPERM` or `ENOENT`.

- Linux gives `EPERM` on a file system without hard links, and for another user's file. There, every backup after the first failed.
- If the earlier backup was removed between the check of a file and its link, the missing file passed for damage on the node.
  The command ruled that node out, and told the operator to empty its folder.

Now any failed link is followed by a copy, and any failed copy by a fetch. So no fault of an earlier backup's file can fail a later one.
`TestABackupDoesWithoutALinkThatCannotBeMade` failed in both ways before.
