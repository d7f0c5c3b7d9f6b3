# V6 and V5: a run that waited for its id was not treated as a run

Found by the review of the whole system at `83aab9c`.

## How it showed

After a terminate, a start that replaces an ended run started nothing one time in five, with no error. A second replacing start was refused. A parent's cancel of a child that was replacing another run was dropped.

## Cause

A run whose end is decided keeps its row until its remote step is back. Starts judged it as live. The start that waited behind it was only a note in that row, which other starts, controls, cancels and follows passed by or refused.

## Fix

A start uses its policy for ended runs as soon as the end is decided. `latest` makes a run of the waiting start, all operations use their usual code on that, and `save` writes it back into the row. One that is replaced before it begins goes to the past runs as terminated, and its followers are told.

## Test

`TestAStartKeepsToItsPolicyWhileTheLastRunHasAStepOut`, `TestARunCanBeControlledWhileItWaitsForTheOneThatItReplaces` and `TestAChildThatWaitsForItsIDCanBeCanceledAndFollowed`. Each tells its story with and without a step out, and demands the same answers.

Two older tests rested on the bug. `TestARunThatIsReplacedFirstRecordsItsRemoteStep` demanded that a terminate be refused, and `TestARunThatIsBeingReplacedDoesNotCompleteWithoutALostStep` replaced a finished run by the policy for live ones.

## Cost

Format: two more fields in a waiting start. Speed was not measured.

## Relatives

Cancel, terminate and pause of the new run, a signal with a start of its workflow, and a follow by a fork all work in that window, and are in the tests. A signal with a start that comes after a terminate still says `accepted` and not `started` while the step is out. It starts its run when that is back.

## Review

A second reader lost the old run's last step while a successor waited. The old run was then terminated, and closed a mailbox that was already the successor's, so the new run's
signals became undelivered. That is mended (`TestASuccessorKeepsItsSignalsIfTheLastStepBeforeItIsLost`).

About 2,000 sequences of four starts, controls and signals were each run with and without a step out. Their answers and ends were the same, but for `started` and `accepted` as said above.
