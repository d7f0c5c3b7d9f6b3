# Five leads in workflows that turned out to be bugs

Independent tests of the release of format 9 suspected them, and a test showed each.

| how it showed | cause | fix | test |
|---|---|---|---|
| A second run entered a limit of one while the first waited to compensate. | A scope remembered a rival child that had ended. | It counts its rivals. One further below is still remembered. | `TestCompensationsKeepTheRoomOnceTheRivalHasEnded` |
| A commit ran again and applied seconds after its run's terminate. | Its visit at another partition lasted until its time was over. | The terminate sends the probe that ends it at once. | `TestATerminateEndsAVisitWithItsNextMessage` |
| The fork of a paused, delayed run began at once. | It did not copy the delay. | It does. | `TestTheForkOfADelayedRunKeepsTheDelay` |
| After 64 refused circles, nobody could wait for a run. | A refused follower kept its entry. | It is marked as gone. | `TestFollowersThatWereRefusedAsACircleTakeNoRoom` |
| Nothing told which runs had refused a bulk signal. | They were only counted. | Each signal is listed as undelivered. | `TestABulkSignalThatARunRefusesIsListed` |
