# OO5: a follower that began at a time skipped records without an error

Found by a tester of the clients, on real processes, in both SDKs and the command line.

**How it showed.** A follower with `Since` waited on a quiet stream while its node froze. Twenty records came, of which retention kept five. It went on at offset 15, without an error.

**Cause.** It asked by time until a record had come, and a read by time begins at the first record that is kept. One that gave an epoch and no start had the same gap in its first wait.

**Fix.** A follower's first read never waits unless it has an offset, and all further reads go by offset. The time may be still to come, so the client passes over the leading records that are older. gRPC's `Follow` uses the same code.

**Test.** `TestAFollowerWithoutAnOffsetIsToldIfRetentionOvertakesIt`, and TypeScript's `asked-again.test.ts`. `TestAFollowerFromATimeToComePassesOverEarlierRecords` guards the other side.

**Cost.** A follower from a time that is still to come is sent the records that are appended before then. It fails as `truncated` if retention or a recovery takes such records, though it did not want them.
