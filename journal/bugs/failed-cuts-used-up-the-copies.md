# After 16 failed cuts within 30 s, a good cut left no copy, and its backup failed

An independent test of backups had the lead. It showed in a test of the package. Nothing was lost.

**Fix.** The oldest copy that nobody has asked for makes way. `TestTheCopiesOfFailedCutsMakeWayForOneThatIsWanted`.
