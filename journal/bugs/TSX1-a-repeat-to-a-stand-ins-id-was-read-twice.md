# TSX1: a signal that a stand-in had handed back was read twice

Found by an independent test of the fix of TP4, which had caused it, on real processes. A repeat to the fork's id was a duplicate while the fork lived, and was accepted after its end. Two runs charged.

**Cause.** The key of an unread signal went only to the id that it was sent to. That fix had also taken this case out of a test.

**Fix.** Read or not, a signal that a stand-in has had stays a duplicate under all of its other ids.

At first a later run that listed the signal freed its key only under the id that it was sent to. [The fix of TSX3](TSX3-a-listed-signal-stays-a-duplicate-once-its-source-is-gone.md) has ended that.

**Tests.** `TestTheKeyOfAListedSignalIsFreeUnderAStandInsOtherID`, `TestAStandInHandsItsUnreadSignalsBackInOrder` and `TestAStandInsUnreadSignalsStartRunsUnderTheIDsThatTheyWereSentTo`.
