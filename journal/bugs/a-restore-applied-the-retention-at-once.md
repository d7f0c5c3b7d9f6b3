# A restore deleted an old backup's ended runs and records before anybody could raise the retention

Found by reading the manual's caveats. A raise that was made after the backup was lost too, so the restored cluster deleted what the old one had kept.

**Fix.** Retention already waits while a leader cannot tell that its settings are current. It now does so for up to 10 minutes after a restore too.

**Cost.** Other removals in the background wait as long. **Left:** TTLs and a stream's own retention apply at once, as after an outage.

**Test.** `TestAfterARestoreThereIsTimeToRaiseARetention`.
