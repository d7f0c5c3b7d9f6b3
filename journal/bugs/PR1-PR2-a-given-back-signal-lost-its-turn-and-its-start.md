# PR1, PR2: a signal that was given back lost its turn and its start

Found by an independent test of the fix of KN1. Signals were read out of order after a race, and one with a start began no next run.

**Cause.** The signal was rebuilt from the wait's event, which has neither its number, its time nor its start.

**Fix.** A run keeps those three for each signal that a branch reads, until its main line goes on (`keepReceipt`).

**Left.** Beyond 2 MiB in one parallel step the starts are not kept, and such a signal is listed as unread at the run's end.

**Tests.** `TestSignalsThatAreGivenBackKeepTheirTurns`, `TestASignalThatIsGivenBackKeepsItsStartAndStartsOneRun`.
