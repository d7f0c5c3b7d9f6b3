# SE5: terminating many runs from the console filled a nearly full disk

An independent test of the interfaces found it. Seventy actions with 1,000 uids each took a node's last 120 MiB in 40 s, and all 16 replicas stayed down.

**Cause.** Each turn of an action wrote its whole row again, with 34 KB of uids, to treat about one run. Nothing slowed it as the last room went.

**Fix.** From format 14 on, uids and payloads lie in a row of their own, which is written once. Requests and turns keep to
[the pace of a shortage](../design/full-disks.md), so the console's later actions may have to wait their turn.

**Tests.** `TestTheTurnsOfABulkActionDoNotWriteItsRequestAgain` and `TestABulkActionThatHasBegunReachesAPartitionThatHasOnlyItsReserve`.
