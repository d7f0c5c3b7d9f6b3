# KN1, TY4: signals that were read and not acted on were neither given back nor listed

Found by independent tests of workflows and of [the first fix](KN1-a-race-swallowed-signals.md). A loser kept a payment while it waited
for an approval, or an update whose caller then hung. A terminate in the middle of a race swallowed a signal. A fork
called a signal that had been given back a duplicate.

**Cause.** Only a loser's own WIN step looked for unused signals, and it left no mark for a fork.

**Fix.** One function judges them for a loser, a terminate and a fork (`give_back.go`). A signal after which a loser only waited
is listed as in doubt. An update goes back, and code that has kept it can still answer it.

**Left.** A signal is not listed if the loser waited for its name more than once. Nothing tells the first of two
such payments from a heartbeat, and to list every heartbeat would flood the dead letters.

A loop that collects a batch until a timer wins has the very same history as those payments, keys and payloads included, and has
used its signals. To give them back made it handle an item twice (GB7). So no rule that reads the history is right for both.

To list them as in doubt, without giving them back, is not right for both either. A sound batch would leave a dead letter for each item that it has handled,
which only an operator removes. The alert would never end, real losses would drown, and whoever sent such a letter again would repeat its item.

Format 13 ends this with [a rule](../design/three-rules-for-steps.md).

[Several losers and cancels](LF7-EV3-more-signals-that-were-lost-unlisted.md) were mended later.

**Tests.** `TestALoserThatWaitedAgainListsItsSignal`, `TestAForkTakesTheSignalThatALoserHasNotActedOn`,
`TestATerminateListsALosersSignalOnce`, `TestALoserGivesBackItsUpdate`.
