# After any vouch, a follower with a damaged log on a half-full disk never got its vote back

Found by an independent test of the fix of OP22. The folder that was set aside never made way for its replacement.

**Cause.** A log whose manifest cannot be read counted as ending in term 0, and so as one from before the vouch.

**Fix.** Such a folder is judged by the position and lineage of its state. If that cannot be read either, or is from before the vouch, the folder is kept as before.

**Test.** `TestAFolderWithoutALogMakesWayIfItsStateIsFromAfterAVouch`.
