# Damage in an abandoned archive blocked a newer backup

A lead from an independent test of backups, which a test confirmed.

**How it showed.** A plain restore failed on a missing mark, though a later backup was sound.

**Cause.** The search for a mark failed before it was compared with the newest backup.

**Fix.** Damage is passed over if the backup is newer than the last mark. If that mark itself cannot be read, its time is unknown, so the restore still fails, and says that `--backup` needs no mark.

**Test.** `TestDamageInAnAbandonedArchiveSparesANewerBackup`.
