# K6: after a recovery, a consumer group skipped new records

**How it showed.** A group had saved offset 7, and a recovery left its stream with two records. Of eight new ones the group handled only the last three, and said nothing. Nothing could move it back.

**Cause.** Offsets are given out again, and a position did not say which history it was from.

**Fix.** Streams have epochs, as Kafka's partitions have leader epochs. The epoch rises with each recovery of the partition, and a stream notes its end at its first append in each. Answers carry the epoch, and reads and saved positions
send it back. A read from beyond the end of its epoch is refused as `TRUNCATED`, with that end. A group's member then goes back by itself, and a position of a later epoch replaces any earlier one.

**Test.** `TestAGroupSkipsNoRecordThatIsAppendedAfterARecovery` in `internal/lab/trials`, and `TestReadersSkipNoRecordThatIsAppendedAfterARecovery` in `sdk/conformance` for both SDKs.

**Cost.** New fields in the protocol and in the rows of streams and groups. A `Follow` of an idle stream makes one more read at its start, to learn the epoch.

**Relatives.** `Follow` in both SDKs, `Streams/Follow` and the command line now fail with that error. A client of `Streams/Read` or `Streams/SyncGroup` is protected only if it sends the epoch back.
An offset that a program keeps for itself, and gives to a new `Follow`, has no epoch, so the runbook still says to set it back. No command to set a group's position was added, since none is needed now.

**Review.** A second reader ran the conformance test twice, and found that the story of a group and the example in `docs/http.md` had not been given the new field, so that their tests failed. That page also did not tell
clients to send the epoch, and now does. A reader that sends none still skips records. Its request is the same as that of a reader which has seen the new ones, so only a required epoch would close this.
`TestAReaderThatSendsNoEpochSkipsNoRecordAfterARecovery` is an open test.
