# CT5: the console called a repeat of "Discard all" safe

Found by an independent test of the console. The repeat deleted a dead letter that nobody had seen.

**Cause.** Every dialog had the same advice after an unknown outcome.

**Fix.** Discards and redrives ask the operator to look again first.

**Test.** "a discard without an answer is not called safe to repeat" (a test until format 13).
