# BB1: a consumer's extensions waited behind its own client's writes

Found by a tester of the clients, on real processes.

**How it showed.** A handler put 200 values of 1 MB over a link of 40 Mbit/s. Its lease was never extended, and the job became a dead letter. Both SDKs did this.

**Cause.** A client lets 16 MiB of requests be under way for each partition, and the rest wait in order. Extensions waited in that line, and so never reached the lease link of [P4](P4-renewals-behind-a-large-step.md).

**Fix.** A command that does nothing but extend, ack or release jobs, or sync a group's member, has a room of its own.

**Test.** `TestWritesDoNotKeepOutWhatKeepsOrEndsALease`, and the last test of `waiting-room.test.ts`.

**Cost.** A client may have 16 MiB more under way for a partition. An ack may overtake more of the writes that its handler has not waited for.

**Relatives.** An ack or a release still shares its connection with the 16 MiB that are under way. An ack in a transaction with writes or conditions waits with the other writes.
