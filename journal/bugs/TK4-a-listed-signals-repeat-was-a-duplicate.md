# TK4: the repeat of a signal that a stand-in had listed as unread was called a duplicate

Found by an independent test of stand-ins, on real processes. Format 13 has it too.

**Cause.** The fork forgot the signal's key, but the source had kept its own copy.

**Fix.** At first the key went with a stand-in, whose end handed it back if it was used. TP3 has the rule for all forks.

**Test.** `TestTheKeyOfASignalThatAStandInHasTakenOverFollowsItsFate`.
