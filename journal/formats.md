# Formats

Replicas of two builds apply one log, and compare a digest of every write, in order. So any change to what an entry writes makes a rolling upgrade look like
damage, even a new word in an error that is stored as a reply. And the answer to damage is to rebuild the replica.

## One number

There were three versions, each a constant: of the log's files, of the replica's entries, and of the views' entries. A new build would have stamped its own on the first entry
that it led, and stopped every old follower. Now there is one number, the first byte of each entry. **A raise is only the first entry with a higher one.** It needs no new kind of
entry, and an old program stops at exactly the right place. The state has it too, so snapshots and backups carry it, and views read `tx.Format`.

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

## To change a format

1. Raise `format.Newest`.
2. Put the change under `if tx.Format >= N`, and keep the old way for good. That goes for new rows, new fields in rows, their order, the text of refusals, and the rows that are only read, which count against an entry's budget. A field that an old build
   does not know is kept by it, but not in the same place, so even that changes the digest.
3. List new fields of commands, and new values of their enums, in `format.Since`.
4. Add any new kind of command to `internal/format/script_test.go`, and run `make save-format`, which works [only once for each format](bug-O3-data-of-an-earlier-build.md).

The tests replay each saved log and compare the digest after every entry, compare the saved snapshots with what the logs make, and start a node on the saved folder and from
the saved backup. They catch only a change on a path that the script takes: it has every effect, condition and kind of step, a split and a backup, and not every refusal.

What an old build needs in order to refuse must never move: the identity file's checksum and the layout in it, the first eight bytes of a log's manifest, the key and first field of the
replica's row, and an entry's first byte. Pebble's own format is pinned, and a newer one is not damage either.

## Testing with one format

There is no second format, and a switch in the program that pretends would test itself. So the trial builds a second program, with three edits laid over the source: one more format, a field
that needs it, and a write in every entry of it. Replicas that disagreed about the format would differ at the next digest.

## Reading damaged files

`keelson debug` does not use the log's recovery, which stops at damage and repeats its last write. It finds every record with an intact header, and orders them by their writes' numbers.
Pebble does not say where a damaged block ends, so for a state it tries ever further keys until one can be read, and reports the range that it skipped.
