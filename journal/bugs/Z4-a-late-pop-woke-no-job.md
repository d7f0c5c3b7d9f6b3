# Z4: a pop late in a large transaction never got a recalled job

Found by a tester of the fix for [U3](U1-U3-recalled-jobs-stand-in-the-way.md), on real processes. That fix had caused it.

**How it showed.** A transaction read five values of 1 MB and then popped. It got no job at any try, though one was ready and its limit was free.

**Cause.** To stay within the transaction's budget, a pop had no recalled job ask again once the transaction had done 4 MiB of work.

**Fix.** Such a pop has one ask again.

**Test.** `TestAPopAfterMuchOtherWorkHasARecalledJobAskAgain`.

**Cost.** None.
