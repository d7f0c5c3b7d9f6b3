# GO6: After a rollback, older code erases a field of a run's first input when it continues as new

Found by a test of deploys of the Go worker from outside. After a rollback, a discount in a first input became 0.

**Cause.** Unknown fields were carried only in inputs that had a version.

**Fix.** They are carried from a first input too. That alone would have blocked the next generation, so such an input gets no
version. Before the raise, the run waits for it.

**Test.** `TestOlderCodePassesOnAnUnknownFieldOfAFirstInput`.
