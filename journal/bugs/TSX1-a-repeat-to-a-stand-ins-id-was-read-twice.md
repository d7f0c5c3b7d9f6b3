# TSX1: a signal that a stand-in had handed back was read twice

Found by an independent test of the fix of TP4, which had caused it, on real processes. A repeat to the fork's id was a duplicate while the fork lived, and was accepted after its end. Two runs charged.

**Cause.** The key of an unread signal went only to the id that it was sent to. That fix had also taken this case out of a test.

**Fix.** Read or not, a signal that a stand-in has had stays a duplicate under all of its other ids.

**What it costs.** If a later run lists the signal, the key is freed only under the id that it was sent to. No row leads from that run to the other ids. To take the fix of TP4 back has the same fault, and TP4 besides. `TestTheKeyOfAListedSignalIsFreeUnderAStandInsOtherID` is expected to fail.

**Tests.** `TestAStandInHandsItsUnreadSignalsBackInOrder` and `TestAStandInsUnreadSignalsStartRunsUnderTheIDsThatTheyWereSentTo`.
