# TOO5: the console called an untouched refund dealt with

Found by an independent test of the console. [CS3's fix](CS3-the-console-asked-for-a-refund-twice.md) had brought it.

**How it showed.** After a redrive of the undelivered messages, the banner dropped a run that still owed its refund, and its page said that somebody may have dealt with it. So did the page of a run that had ended in format 9.

**Cause.** Any absence from the dead letters was taken for a discard.

**Fix.** An absence counts only if the queue has no job but the dead letters that were searched, and the run has the stored mark, which comes with a message. Otherwise the console claims nothing, and the run stays in the count.

**Tests.** `TestARefundWhoseMessageWasRedrivenIsStillOwed` and `TestARunThatEndedBeforeThereWereMessagesIsNotSaidToHaveLostOne`.
