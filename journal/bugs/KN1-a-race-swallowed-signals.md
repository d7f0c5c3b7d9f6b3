# KN1: a race swallowed the signals that its losers had read

Found by a review of the known issues. Two signals came before a worker ran, and the loser's was neither read again nor listed.

**Cause.** A wait takes its signal for good, and the race is decided later.

**Fix.** When a branch learns that it has lost, the signals that it has not acted on go back, ahead of later ones (`give_back.go`).
One that a failed or canceled call follows is listed as in doubt.

**Test.** `TestALoserGivesBackOnlyTheSignalsThatItHasNotActedOn`.
