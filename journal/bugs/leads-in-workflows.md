# Four leads in workflows that turned out to be bugs

Independent tests of the release of format 9 suspected them, and a test showed each.

| how it showed | cause | fix | test |
|---|---|---|---|
| A second run entered a limit of one while the first waited to compensate. | A scope remembered a rival child that had ended. | It counts its rivals. One further below is still remembered. | `TestCompensationsKeepTheRoomOnceTheRivalHasEnded` |
| The fork of a paused, delayed run began at once. | It did not copy the delay. | It does. | `TestTheForkOfADelayedRunKeepsTheDelay` |
| After 64 refused circles, nobody could wait for a run. | A refused follower kept its entry. | It is marked as gone. | `TestFollowersThatWereRefusedAsACircleTakeNoRoom` |
| Nothing told which runs had refused a bulk signal. | They were only counted. | Each signal is listed as undelivered. | `TestABulkSignalThatARunRefusesIsListed` |

**Tried and taken back.** A terminate ended a step's visit at another partition with its next message. But a test of races demands
that a visit which was asked for takes its attempt, and the run's end waits for that step and shows it.
