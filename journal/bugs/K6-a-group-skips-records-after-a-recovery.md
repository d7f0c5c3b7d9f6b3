# K6: after a recovery, a consumer group skipped new records

Found by the review of the whole system at `83aab9c`.

**How it showed.** A group had saved offset 7, and a recovery left its stream with two records. Of eight new ones the group handled only the last three, and said nothing. Nothing could move it back.

**Cause.** Offsets are given out again, and a position did not say which history it was from.

**Fix.** Streams have epochs, as Kafka's partitions have leader epochs. The epoch rises with each recovery of the partition, and a stream notes its end at its first append in each. Answers carry the epoch, and reads and saved positions
send it back. A read from beyond the end of its epoch is refused as `TRUNCATED`, with that end. A group's member then goes back by itself, and a position of a later epoch replaces any earlier one.

**Test.** `TestAGroupSkipsNoRecordThatIsAppendedAfterARecovery` in `internal/lab/trials`, and `TestReadersSkipNoRecordThatIsAppendedAfterARecovery` in `sdk/conformance` for both SDKs.

**Cost.** New fields in the protocol and in the rows of streams and groups. A `Follow` of an idle stream makes one more read at its start, to learn the epoch.

**Relatives.** `Follow` in both SDKs, `Streams/Follow` and the command line now fail with that error.
No command to set a group's position was added, since none is needed now.

**Review.** A second reader ran the conformance test twice, and found that the story of a group and the example in `docs/http.md` had not been given the new field, so that their tests failed. That page also did not tell
clients to send the epoch, and now does. A reader that sent none still skipped records.

## An offset without an epoch

Its request is the same as that of a reader which has seen the new records, so the epoch is now required wherever it matters. A bare offset is refused as `TRUNCATED` if it lies beyond both the
stream's end at its first loss and its first record kept. The error names the later of those two, from which nothing can be skipped, and the present epoch. Reads from the start or from a time, and groups, are as they were.
Both SDKs give the epoch with each record, description and such error, and take it beside the offset. So does `stream read --epoch`. The console shows what has an offset now, so it sends the present epoch.

The tests are `TestAReaderThatSendsNoEpochSkipsNoRecordAfterARecovery` and `TestAReaderThatSendsNoEpochIsToldHowToGoOn`, and the conformance test above for both SDKs.

**The cost is availability, and it lasts.** After a recovery, a restore or a vouch, a program that reads from bare offsets fails until it sends epochs, or reads again from the cut each time.
That is so even for a stream that begins later, since the lost history may have had one of that name. The offsets that `Append` and `End` give have no epoch, so a reader that starts from one takes it from an earlier `Describe`.
