# CS4, CS5, CS7, CS8, CS9: the console said more than it knew

A trial of the console in a browser found them.

| id | how it showed, and why | fix | test |
|---|---|---|---|
| CS4 | A step's link to a key showed a later value without a word. The link had no version. | It has one, and the key's page compares it. | `TestAStepsLinkToAKeyTellsOfALaterVersion` |
| CS5 | Schedules and dead letters went stale, since they were loaded once. | Their pages are loaded again, and rows that stay are left alone. | `TestAnOpenListOfDeadLettersFollowsItsQueue`, `TestAnOpenListOfSchedulesFollowsTheirNextTimes` |
| CS7 | A step "is being tried again now" with no worker. A dead one counts as serving for a while. | That is said only while a worker holds the run. | `TestARetryThatNoWorkerHasTakenIsNotSaidToBeUnderWay` |
| CS8 | A blocked run was "failing", under "Most get over it". | It is "blocked". | `TestEachReasonToBeStuckHasItsSentence` |
| CS9 | A mistake in an address went to the node, and gave its decoder's error. | The page names the parameter and what it takes. | `TestAMistakeInAnAddressIsNamed` |
| | A signal's name kept a trailing blank, and a state's link dropped typed text. | The name is trimmed, and the links follow the form. | `TestWhatWasTypedIsTakenAsItWasMeant` |
| | A phone cut the list of runs off. | Its rows become blocks. | `TestTheListOfRunsFitsAPhone` |
