# SE1: a second consumer killed a short command

An independent test of the interfaces found it. `stream consume --exec` began a command 18 s after its stream was told to move, and killed it after 7 s.

**Cause.** Each stream's handler waited for the one turn, and its 25 s passed meanwhile. The lease too was checked before that wait.

**Fix.** The SDK's reader takes the turn (`internal/client/solo`), and only then looks at its stream and its lease. A stream that waits for its turn moves at once.

**Test.** `TestAStreamThatWaitsForItsTurnMovesAtOnceAndBeginsNoCommand`.
