# Tests replaced for format 13: backups

A second reader, a model, read the diffs of the tests of backups and restores since `c0b31c01`. No check was lost.

| test | change | verdict |
|---|---|---|
| `deploy/backup_test.go` | The reading of the unit moved into a helper. | The same commands and checks. |
| `internal/backup/faults_test.go` | A variable's type. | The same. |
| `internal/cli/restore_warning_test.go` | It names formats 9 and 12 in place of `format.Last`. | Stricter: it has both sides of the gate. |
| `internal/node/restore_revoked_test.go` | It restores to three of four nodes, and not two of three. | Only a cluster of two nodes is ended. As strict. |

That reader then changed three tests with [its own mends](../bugs/buckets-in-format-13.md). [Another reader](tests-replaced-for-format-13-last.md) has confirmed them.

- `TestARepeatToABucketMovesOnlyWhatIsNewAndARestoreReadsItOnce` demanded that the second backup not read the server's copies, which let rot
  reach both sides. That backup may read them once. All other bounds, and those of the other three backups, are unchanged.
- The catalog's helper `takeAs` begins again when it is overtaken, as the command does.
- `TestAPruneMakesRoomInAFullStore` kills its backup one call later, since the helper makes one more before the same point.
