# C2: a retention that was lifted during an outage still deleted records

Found by the review of the whole system at `83aab9c`.

## How it showed

Records were kept for 12 s. Their partition lost its majority, and the operator lifted the retention when they were 4 s old. When the nodes returned at 13 s, the records were gone.

## Cause

The first entry after the outage carries both the time that has passed and the new setting. `DefaultChanged` dropped all that the old retention would have dropped by the new time.
And a leader that came back with an old layout made its first entry under the old setting.

## Fix

The old retention drops only what it had dropped by the entry before, which is all that any reader can have seen. A leader whose partition has stood still for 5 s, for lack of
a leader or because it was paused, reads the layout from the directory, and waits up to a second for that. Until the directory has answered, its entries
hold the clock by which the cluster's retentions and all chores count. The hold is in the state, so the next leader takes it over.

## Test

`TestARetentionThatIsLiftedBetweenTwoEntriesDropsOnlyWhatReadersHaveSeenDropped` and `TestAfterAnOutageALeaderFetchesTheLayoutBeforeItsFirstEntry`.
The story `default-retention` and the model of `TestMachineAgainstModel` expected the old rule, and now demand the new one just as exactly.

## Cost

After an outage, and at an election in an idle partition, the first entry waits for one read of the directory, or for a second if that does not answer. This was not measured. The meaning of an entry with a config changes.
Each entry carries one more time. If the directory stays away after an outage, the partition serves but removes nothing by retention, so its disk may fill.

## Relatives

- C1 is the same for runs and idempotency keys, and has a fix of its own.
- The hold also covers runs, idempotency keys and the window of watches.
- A partition that goes on serving while it is cut off: see the last section.

## Review

A second reader found that the records were still deleted if the leader had only been paused, or if the directory took over a second. The hold was added for that, with
`TestAfterAnOutageRetentionWaitsForTheDirectory` and `TestAnAnswerOfTheDirectoryFromBeforeAnOutageDoesNotCountForIt`, which fail without it. They look only at streams.

Another tried to make the hold last in a healthy cluster. On one node and on three, old records were gone within a second after an outage of 6 s, a jump of all clocks, a split, and another outage after that. A restore was not tried.

## A partition that is cut off

The hold began only after a standstill. A partition that went on serving, but reached no node that knew of the change, still deleted by the old retention.

Now the cluster's retentions always count only up to the moment at which the leader last asked the directory for the layout, and got an answer. That read is linearizable, so whatever is removed had
expired before any raise that the partition has missed. The leader asks after an entry, or when a chore is due, and at most once a second. A lease that a raise waits out would ask less often,
but a raise would take seconds, and would be visible before it was safe.

`TestAPartitionThatIsCutOffKeepsWhatARaisedRetentionIsMeantToKeep` and `TestOnlyAQuestionThatWasAskedAfterARecordsExpiryLetsItGo` fail without this. Two tests demanded that a leader asks nothing
without an outage, which no longer can hold. They now demand that it does not wait then, and that an idle one asks only around its own entries.

It costs a busy partition one read of the whole layout a second, which was not measured. Things expire about a second later, and a reader of an idle partition may find a record until its stream's next trim.
While the directory is out of reach, no chore that depends on a setting is done. The others waited too, until [L34](L34-chores-wait-for-the-directory.md) was fixed.
