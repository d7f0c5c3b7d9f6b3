# AR8, OP11, OP21, PB18: commands believed what a list lacked

Found at `f3fb8e5f` by independent tests of backups against SeaweedFS 4.18, and a reading of its client library.

## How it showed

A prune that met the server's restart deleted every file and exited with 0. In a bucket with versions, a restore silently stopped at the last listed mark, and sound backups were called damaged. A spare began a second archive at mark 1. An error within a 200 passed for an empty list, and a gateway's 404 for a pruned record.

## Cause

Lists were the only way to learn what a store has. The server gives empty ones while it stops, and cuts them short at deleted names.

## Fix

[Heads](../design/heads.md) say which names to ask for, and a list only adds to that. The S3 client takes no answer that is not the document which it claims to be. A list goes on from its last name after a failure. A refusal names the right that is needed. `backup ls` and `prune` fail where nothing was written, and a prune does not call hidden versions freed.

## Test

`TestNothingIsLostToALyingStoreOrToASecondClusterAtTheSameAddress`, `TestNoListMakesACommandLoseOrMissABackup`, `TestAPruneLosesNothingToAServerThatGoesAwayAtAnyCall` and `TestARequestIsRepeatedAfterAFailureThatMayPass`.
