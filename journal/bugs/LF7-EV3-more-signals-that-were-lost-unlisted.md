# LF7, EV3: a second loser, an earlier round or a cancel, hid a signal that nobody had acted on

Found by independent tests of workflows. A race's loser read a payment, and it was not listed if another loser waited for the same name (LF7),
or if its loop had handled an earlier one (EV3).
A paused run got a payment and was canceled, which stopped the commit that was to book it, and nothing was listed.

**Causes.** All waits of all losers were counted together, so the signal looked like a heartbeat. A canceled run's end looked for no such signals.

**Fix.** Only waits that are not side by side, and have no act between them, make a loop. A canceled run that ends with an error has its events judged like a loser's, and
lists as in doubt each signal whose call, commit or start the cancel has stopped (`give_back.go`).

**Wrong guesses.** An earlier try also listed a signal that a wait followed, and so each canceled cart's last item. To set the signal
aside at the cancel would hide it from code that refunds it.

Two audits now accept such a letter beside the read, but only where the history shows the stopped step.

**Tests.** `TestALosingLoopListsTheSignalThatItHasYetToActOn`,
`TestAnotherLosersWaitDoesNotMakeASignalAHeartbeat`, `TestACancelListsTheSignalThatItKeptTheRunFromActingOn`.
