# GB9: a race that spanned the raise listed a used signal as unread

Found by an independent test of upgrades. Its repeat was then shipped again.

**Cause.** A wait of format 9 does not say when it began, so the loser seemed not to have gone on.

**Fix.** A signal that was read before the raise keeps its key. It is listed as in doubt only if no wait follows it.

**Test.** `TestASignalThatALoserReadBeforeTheRaiseKeepsItsKey`.
