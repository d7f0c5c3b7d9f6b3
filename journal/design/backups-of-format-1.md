# Backups of format 1

Format 5 refused all data of format 1, though that had been released. Its logs need the logic of that time, but a backup has only rows. So `internal/core/migrate` turns those into rows of format 5 during a restore.

## What differs

This list comes from reading the whole difference between the two releases' views.

| rows | change | without it |
|---|---|---|
| deadlines | The flow in the key has another hash. | A moved deadline would leave its old row behind. |
| chores of sessions, and of streams with their own retention | They move to the local agenda. | They would wait for the directory. |
| chores that delete children | The key has one more number. | It would be misread. |
| chores and counts of undelivered messages | They go. | Nothing handles them. |
| idempotency keys | The key has a route, and the record its age. | A repeated request would apply twice. |
| lines | Heads and shares have more numbers, items a second row, tickets the fairness key, and a gate's items a whole ask. | Heads would not decode. |
| a child's end | It is on a tape. | It would not decode. |
| outcomes and visits | They name their request. | A refusal on its way home would be dropped, and its run would wait for ever. |
| gates, asks and permits | Their mark is shifted by 20 bits. | After an earlier recovery, a limit would be passed once. |
| ready jobs with permits | They get a time at which those are idle. | Their room could not be recalled. |
| runs | They get the start of their retention. Terminated ones count as unsettled. | A fork could repeat a call under a new key without a pause. |

An idempotency key's route cannot be recovered, since only its slot was stored. Such a record gets the empty route, and the views look there too, for one retention after the migration. That is the only trace of format 1 in them.

## Where it runs

| option | verdict |
|---|---|
| The views read both kinds of row. | Lines and agenda keys do not say which kind they are, and the hot path would keep the branches for ever. |
| The command line rewrites the backup. | It needs room for a second copy on the operator's machine, and a backup may be read-only. |
| Each node migrates its copy as it founds the group. | Chosen. It reads the staged copy and writes to a checkpoint of that, so it never meets its own writes, and a crash only repeats it. Keys, records and chunks are not touched. |

Only the last was built. Its speed on a large state was not measured.

## How it was checked

Besides the tests, the log of a real node of format 1 was once replayed through the views of format 5, and the rows were compared with those of its migrated backup. The flows of all deadlines, and all items of lines, were the same.
The others that differed were those which format 1 cannot know, such as an idempotency key's route and a stream's term, and each line's first item, which the migration treats like the later ones.
