# The last open bugs that nothing showed

Eight items of [the open bugs](open.md) had neither a test nor a check. None had a small fix that is safe. Six are now shown.

| bug | what shows it | the same without its trigger | why it was not mended |
|---|---|---|---|
| A late freeze holds up a backup | `TestABackupLeavesANodeThatFreezesLateInATransfer`: 30 s | A freeze after 5 s passes. | To leave the node sooner would begin a long transfer again after each short freeze. Another host's files differ, so it cannot go on there. |
| A branch's wait loses its span | `TestABranchsWaitThatEndsAsItsWorkerLetsGoIsTheNextHoldersToTrace` | Its twin without branches passes. | A yield says how much news the worker has had, and not which events. A guess could make a span twice, and it is part of a run's state. |
| A cold partition stalls after a split | `TestRowsThatWereReadAheadOutlastABacklogsClaims`: 500 of 500 rows are read on the loop | It passes with 1,000 other rows in place of 6,000. | [The one patch](../design/behind.md) may only move the cost. The test shows the cause that is known, and not the stall. |
| One mended worker is slow | `TestAVisitorWithNewCodeIsTakenWhileRunsAreBlocked` | The first visitor is let in. | Each worker draws its own id of its code, so all look new. One blocked run in each partition would bring back the visits that [collapsed a cluster](../design/many-partitions.md). |
| 600 waits fill a connection | `TestWaitsLeaveAnHTTP2ConnectionRoomForAnotherCall` | Its twin with 599 passes. | The cure needs [an HTTP/2 server of our own](nodes-in-format-13.md). |
| FZ1: a freeze of all nodes cuts calls short | Its check: after 5 s, 16 of 16 calls in Python and 13 of 16 in Go, in one run | The control holds. | A worker cannot tell a frozen cluster from a cut link. Go's workers were told that their leases had ended, which a leader could spare them. That would change when leases end. |

The other two are among [the verdicts](verdicts.md): one run's unexplained stall, and the room that a run takes in the window while it reads.
