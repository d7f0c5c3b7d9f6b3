# KN5: Older code erased a zero field in a list of a continued input

Found by a review of known issues. A false in a list was gone after a rollback.

**Cause.** The codec's report of a lost field was ignored.

**Fix.** It blocks the run.

**Test.** `TestOlderCodeThatCannotPassOnAFieldOfItsInputBlocksItsRun`.
