# TK4: the repeat of a signal that a stand-in had listed as unread was called a duplicate

Found by an independent test of stand-ins, on real processes. Format 13 has it too.

**Cause.** The fork forgot the signal's key, but the source had kept its own copy.

**Fix.** The key of a signal that a stand-in takes over goes with it. The fork's end hands it back if it was used.

**Test.** `TestTheKeyOfASignalThatAStandInHasTakenOverFollowsItsFate`.
