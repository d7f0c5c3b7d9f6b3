# TP3: a signal that a plain run's fork had listed as unread stayed a duplicate

Found by an independent test of the fix of TK4, on real processes. Format 13 has it too.

**Cause.** The source kept the key, and only a stand-in knew its source.

**Fix.** Any fork that takes a signal over names its source until its next event. If it lists the signal, it frees the key there. That replaces the fix of TK4.
If the source has been deleted or has expired, its id may have had the key anew, and is left alone.

**Tests.** `TestTheKeyOfASignalThatAPlainForkHasTakenOverFollowsItsFate`, and the check "false duplicate" of `TestFamilies`, which found it in 3 of 500 seeds.
