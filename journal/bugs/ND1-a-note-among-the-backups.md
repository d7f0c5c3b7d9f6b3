# ND1: a stray file made the backup unit delete each new backup

Found by an independent test of the fix of OT5, which had caused it.

**Cause.** The unit took notes.txt for its last backup, and so began again at number one.

**Fix.** It reads only names with six digits and a dash.

**Test.** `TestTheBackupUnitGoesByNumbersAndNotByTheClock`.
