# J5: after a vouch that lost entries, running clients' stale reads were never answered

Found by a tester of the operator's tools, on real processes.

**How it showed.** After a vouch for an old disk, a client that had lived through it could write, but each of its stale reads failed as unavailable, until the log had regained as many entries as it had lost. So did an HTTP session.
Meanwhile a silent replica of the lost history was new enough for that client, and could have answered without what the client had written since.

**Cause.** Clients ask for the highest index that they have seen. A recovery makes the log's index leap, but a vouch goes on with the same Raft log, whose index cannot leap.

**Fix.** The index that clients are told, and that `min_index` is compared with, is the log's plus a number in the partition's state. Each vouch or recovery raises that number to the time in microseconds.
No log gains an entry in every microsecond, so the sum passes all that the lost history has shown, also if that had a vouch of its own. A client is thus answered at once, and after its first answer from the new history, no replica of the lost one satisfies it.
A leader answers no linearizable read before its term's first entry, which makes the leap. Neither SDK changes, nor does Raft. Cuts, statuses and refusals keep the log's own index.

The other way was to have the leader answer any read whose index is beyond its log. That ends the outage, but leaves the lost history new enough.

**Test.** `TestStaleReadsGoOnAndNeverBackAfterAVouchForAnOldDisk`, with two vouches for the same disk. The simulator turns the indexes of answers back into the log's, so its checks are as they were.

**Cost.** A field in the partition's head, within format 3. After a vouch or a recovery, the indexes in answers and sessions have 16 digits. A partition's first vouch needs only a clock that is roughly right.
A later one relies, as the leap of versions does, on the clock having gone forward since the one before: here by a microsecond for each entry by which the lost log was longer at that earlier vouch or has grown since.
