# OO5: a follower that began at a time skipped records without an error

Found by a tester of the clients, on real processes, in both SDKs and the command line.

**How it showed.** A follower with `Since` waited on a quiet stream while its node froze. Twenty records came, of which retention kept five. It went on at offset 15, without an error.

**Cause.** It asked by time until a record had come, and a read by time begins at the first record that is kept. One that gave an epoch and no start had the same gap in its first wait.

**Fix.** A follower's first read never waits unless it has an offset, and all further reads go by offset. The time may be still to come, so the client passes over the leading records that are older. gRPC's `Follow` uses the same code.

**Test.** `TestAFollowerWithoutAnOffsetIsToldIfRetentionOvertakesIt`, and TypeScript's `asked-again.test.ts`. `TestAFollowerFromATimeToComePassesOverEarlierRecords` guards the other side.

**Cost.** A follower from a time that is still to come is sent the records that are appended before then. Each such page takes one more query. It fails as `truncated` if a recovery takes such records, or retention takes all of them, though it did not want them.

## What a tester of this fix found

**UU1: it brought [C5](C3-C4-C5-Q11-one-wrong-clock.md) back.** A record that is appended while clocks disagree shows too early a time. Its partition allows for that, and the client then passed over it. C5's own check failed too.
The client now passes over no record of a read by time, and otherwise only over those below the offset at which the partition begins such a read. `TestAReadFromATimeKeepsRecordsThatOnlySeemOlder` shows it.

**UU2: a follower from a time to come failed over records that it did not want.** It now goes on if the first record that is kept is still too old.
`TestAFollowerFromATimeToComeGoesOnPastRecordsThatRetentionTakesBeforeThen` shows it. Both have twins in TypeScript.
