# GO18: A call's wait for two busy keys counts toward its time-out, and fails its run

Found by a test of the Go worker from outside. Calls timed out in the line for two busy keys.

**Cause.** The wait for a right to try again did not stop the clock.

**Fix.** It does.

**Test.** `TestAWaitToTryAgainStopsAStepsClock`.
