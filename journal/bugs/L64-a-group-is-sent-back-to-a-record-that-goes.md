# Lead 64: a group stopped if retention removed the record that it had just been sent back to

Found by a tester of the fix for [W5](W5-a-deposed-leaders-records-are-skipped.md), by reading.

**How it showed.** In the test below, in both SDKs. After a recovery a group was sent back to the first record kept. Retention removed that before the next read, and the group failed as `truncated`. Had it asked a moment later, it would have gone on.

**Cause.** A member took the offset that it was sent back to for one that it must read. But a stream sends a reader back only as far as it still keeps records, if those are a deposed leader's or the reader's epoch is unknown.

**Fix.** If the offset is gone before any record has come, the member asks again from the position that it left, so the stream decides anew. If it is not sent to a higher offset than before, records that it needs are gone, and it fails as before.

**Test.** `TestAGroupThatIsSentBackToARecordThatRetentionRemoves`, for both SDKs and both outcomes. A proxy plays the stream's answers, so no real recovery is part of it.

**Cost.** Two more reads before a group fails for a real loss just after a recovery.

**Relatives.** Once the group has saved the new position, or handled a record from there, it is like any other that is behind: if retention overtakes it then, it fails as `truncated`, as documented.
