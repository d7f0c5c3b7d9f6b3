# CO2: a replaced process cut its successor off

Found by an independent test. Any dialer with a node's id got its messages.

**Fix.** Dialers name their process, and are called back. One that is not at its address is refused. A dial for Raft waits up to 250 ms for that.

**Test.** `TestAProcessLosesItsLinksOnceAnotherAnswersAtItsAddress`.
