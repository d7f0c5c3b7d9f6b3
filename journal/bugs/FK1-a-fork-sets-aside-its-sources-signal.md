# FK1: a terminated fork set aside a signal that its source had acted on

Found by `TestRandomRuns`, when the fix for [W5](W5-a-deposed-leaders-records-are-skipped.md) changed the course of its seed 20.

**How it showed.** A run read a signal and went on. It was forked from the step after that wait, and the fork was terminated before its next step. The signal was then listed as undelivered, so an operator might have sent it again.

**Cause.** A terminate sets aside any signal after which no step has begun. It did not ask whether the run had only a copy.

**Fix.** A fork answers for the signal in its last copied step only if it has ended its source while that had not used the signal. Otherwise its row notes that the signal is the source's.

**Test.** `TestATerminatedForkSetsACopiedSignalAsideOnlyIfItsSourceDoesNotAnswerForIt`, and that seed, which is unchanged.

**Cost.** A number in the row of such a fork.
