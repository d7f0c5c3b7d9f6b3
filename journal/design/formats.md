# Formats

Replicas of two builds apply one log, and compare a digest of every write, in order. So any change to what an entry writes makes a rolling upgrade look like
damage, even a new word in an error that is stored as a reply. And the answer to damage is to rebuild the replica.

## One number

There were three versions, each a constant: of the log's files, of the replica's entries, and of the views' entries. A new build would have stamped its own on the first entry
that it led, and stopped every old follower. Now there is one number, the first byte of each entry. **A raise is only the first entry with a higher one.** It needs no new kind of
entry, and an old program stops at exactly the right place. The state has it too, so snapshots and backups carry it.

It is raised in two steps:

1. **An operator raises the layout's**, which is refused unless every node answers and knows it. Raising by itself when the last node is upgraded would take away the
   time in which to go back. It is for the whole cluster, since relay messages carry effects from one group to another, and replicas move.
2. **Each leader raises its group**, when every member has said in its Raft messages that it knows the format. That catches a node which was taken back in between.

A relay batch names its sender's format, and waits until the receiver has it too. So a leader cannot wait for a dead member for ever, or steps into its partition would. After ten
seconds of silence it goes on. That member had claimed the format in step 1, and without it can only stop.

## Fields from a newer client

Commands are logged as the client encoded them, and Protocol Buffers pass over unknown fields. An old leader would log a condition that it ignores and a new follower obeys.

| | |
|---|---|
| encode again without them | Safe, but the client is told that a write succeeded whose condition was dropped. |
| find them by reflection | It walks the decoded message, for every command. |
| walk the bytes with a table | 224 ns and no allocation for a reservation's step, beside the loop (`BenchmarkNeeds`, one run). |

We built only the last. The same walk gives the newest format that a command uses, so a new build refuses a new field until the raise, with no code for each field.

## Rows for ever, logic for one release

The first rule was to put each change under `if tx.Format >= N`, and to keep the old way for good. Nobody kept it: formats 2 to 5 each refused the one before, since a fix
touches dozens of places and even a read counts. So now the two kinds of old data get different promises.

- **Rows** of every release stay readable. The views read all since format 5, and [a migration](backups-of-format-1.md) rewrites those of format 1.
- **Entries** can be applied in two formats: the newest, and the last release's, by a frozen copy of its views. Only `partition.OpenViews` names that copy.

A format between the two was never released, and is refused, so a raise may skip numbers. For that reason `cluster upgrade` wants each node's newest format to be the very one that is asked for.

## The raise is a barrier

The next release can drop the frozen copy only if no disk needs it. Three things could: an unflushed state, a log that a lagging member is sent, and a new group.

| choice | why |
|---|---|
| One flush, just after the raise's entry | That entry writes no rows, so the state has the old rows and the new number. A flush just before it would need a second one to get the number to disk. |
| Applying waits until the state is frozen, and not until it is written | A crash in between replays the old log, which this build can do. `Replica.Format` gives the old format until the freeze, so the old machine is still there when its rows are taken. |
| A leader puts the raise off for up to 2 s while it flushes | It could apply nothing until that flush had ended. Without a bound, a leader that always flushes would never raise, and messages to it would wait for ever. |
| The older log goes 5 s later | At once, a healthy follower that is a few entries behind would need a snapshot, perhaps in every partition at the same time. The state has the raise's index, so a restart drops that log too. |
| The status has the format on disk | So `cluster wait` says when a cluster is fit for the next release. |
| Groups are founded, and restored, in the layout's format | A restore used to keep the backup's format, which would need the logic of every release. A blank member of a split takes the format of the snapshot that made it. |

A raise has 22 writes on a replica, from its entry to the end of the older log, and a test cuts the power at each. How long a full-size leader stalls at the barrier was not measured.

## To change a format

Since format 9 was released, nothing more is frozen. A second copy of the views would have doubled every fix, and the first rule
failed only because nothing noticed a missing gate. Now a test does: it plays the fuzzer's logs to a build of the release and to the
live views, and compares digests, replies and work after each entry.

1. Put every change to what an entry reads, writes or answers under `tx.HasFormat(N)`. Retire the old logic into a file that is named for its last format.
2. Leave new fields of rows unset until the raise, and list new fields of commands in `format.Since`.
3. If `format.Newest` has been released, raise it, add the old one to `format.Served`, and add its commit to `process.Release` and the comparison.
4. At a release, run `make save-format`, and add the format to `released`.

[Format 13](format-13.md) says why gates name their format.

## How formats 6 to 9 were made

1. Raise `format.Newest`, if data of the present one has been saved.
2. Change `internal/core/view` freely. It must read every row that a release has written, and go on with the work that was under way in those. In `api`, `viewpb`, `workflowpb` and `store`, only add.
3. List new fields of commands, and new values of their enums, in `format.Since`. An SDK sends one only if its user has asked for the new thing, or once `Driver.HasFormat` is true.
4. Add any new kind of command to `internal/base/format/script_test.go`, and run `make save-format`, which works [only once for each format](../bugs/O3-data-of-an-earlier-build.md).

The first change after a release also does this:

1. Replace the frozen copy with one of that release's `internal/core/view`, and name it in `partition.OpenViews`.
   Once step 3 is done, replace the logs in `internal/lab/fuzz/testdata` with `go test ./internal/lab/fuzz -run Frozen -release -save`.
2. Make that release's format `format.Oldest`, add it to `released` there, and empty `format.Since`.
3. Add its commit to `process.Release`, as `LastRelease`, and to the tests that restore each release's backup. Give `useNewField`, in the trial of an upgrade, a field of the new format.

The tests replay each saved log and compare the digest after every entry, compare the saved snapshots with what the logs make, and start a node on the saved folder and from
the saved backup. They catch only a change on a path that the script takes: it has every effect, condition and kind of step, a split and a backup, and not every refusal.

What an old build needs in order to refuse must never move: the identity file's checksum and the layout in it, the first eight bytes of a log's manifest, the key and first field of the
replica's row, and an entry's first byte. Pebble's own format is pinned, and a newer one is not damage either.

## Testing with real builds

While there was one format, the trial built a second program with three edits laid over the source. That could only show that a build agrees with itself. The tests now build each release
from the repository's history. With a warm Go cache, that takes about 2 s for a program and 8 s for the TypeScript SDK, once. Binaries in the repository would be large, and for one platform.

The simulator's seeds from 1,000,000,000 on begin in the last release's format. A draw for that in every run would have changed what all other seeds play.

## Reading damaged files

`keelson debug` does not use the log's recovery, which stops at damage and repeats its last write. It finds every record with an intact header, and orders them by their writes' numbers.
Pebble does not say where a damaged block ends, so for a state it tries ever further keys until one can be read, and reports the range that it skipped.
