# CS1, CS2, CS6, KO24: the console did not know of erasures

A trial of the console in a browser found them.

**How it showed.** After an erasure under a lagging group, the lag counted the erased records, and a red badge blamed retention
(CS1). An open tail went on showing erased data (CS2). A link to an erased offset was a dead end, and a wholly erased stream had
"No records yet" (CS6). A group that does not exist had a lag of 0 (KO24, whose half in `backup ls` was mended before).

**Cause.** The pages took every first offset above 0 for retention's work, and never looked again at a row that they had drawn.

**Fix.** The lag counts what is kept. A stream's description does not say why records are gone, but a refused read does, so the pages
make one. Each refresh of a stream's figures removes the rows below its first offset, in a paused tail too. That also removes rows that
retention has taken: sparing those would spare an erasure that retention has passed since. A group without members and streams has no row, and
is said not to exist.

**Cost.** One refused read every two seconds for each stream on a page that has lost records.

**Tests.** `TestErasedRecordsLeaveAnOpenPage`, `TestOnlyRetentionOvertakesAGroup` and `TestWhatIsNotThereIsSaidToBeGoneOrAbsent`.
