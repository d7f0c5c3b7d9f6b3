# C2: a retention that was lifted during an outage still deleted records

## How it showed

Records were kept for 12 s. Their partition lost its majority, and the operator lifted the retention when they were 4 s old. When the nodes returned at 13 s, the records were gone.

## Cause

The first entry after the outage carries both the time that has passed and the new setting. `DefaultChanged` dropped all that the old retention would have dropped by the new time.
And a leader that came back with an old layout made its first entry under the old setting.

## Fix

The old retention drops only what it had dropped by the entry before, which is all that any reader can have seen. A new leader whose last entry is over 5 s old
reads the layout from the directory before its first entry, and waits up to a second for that.

## Test

`TestARetentionThatIsLiftedBetweenTwoEntriesDropsOnlyWhatReadersHaveSeenDropped` and `TestAfterAnOutageALeaderFetchesTheLayoutBeforeItsFirstEntry`.
The story `default-retention` and the model of `TestMachineAgainstModel` expected the old rule, and now demand the new one just as exactly.

## Cost

After an outage, and at an election in an idle partition, the first entry waits for one read of the directory, or for a second if that does not answer. This was not measured. The meaning of an entry with a config changes.

## Relatives

- C1 is the same for runs and idempotency keys, and has a fix of its own.
- A leader that cannot reach the directory in that second, or that was only paused and has kept its term, goes by the layout that gossip has brought it.
