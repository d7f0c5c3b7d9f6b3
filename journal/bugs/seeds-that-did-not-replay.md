# Some seeds did not replay their runs

**How it showed.** One program gave two traces for seed 106. Of 16 other long seeds that were played twice, one plain and four tight ones differed. `TestOneSeedReplaysARun` would have failed now and then.
No answer was wrong. To find the causes, we logged every message, answer and change of a file in two runs, and compared the logs.

**Causes and fixes.**

- When too many requests wait, a client with more than its share loses one. Which client went by the order of a map. The clients are now in a list too, and the search goes on from where it last stopped.
- After a repeatable store's compaction, Pebble's cleaner deleted the old files beside the rest of the flush. A crash there left any number of them. The flush now waits for the cleaner first.
  The plain seed's logs showed this race and no other, though its traces agreed in those runs.

**What remains.** Two removals can still change places, when a segment is rewritten and when a store opens. No fault strikes at a removal.

**Tests.** `TestTheSameClientsMakeRoomEveryTime` and `TestARepeatableCompactionEndsWithItsOldFilesGone`.
