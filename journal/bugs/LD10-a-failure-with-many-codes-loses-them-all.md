# LD10: A run whose branches fail with over 64 different codes ends with none of its codes or messages

Found by a test of the Go and Python workers from outside. A run ended with a refusal in place of its failure.

**Cause.** The SDK did not know the limit of 64 causes.

**Fix.** Each SDK keeps Keelson's codes and the first of the user's.

**Test.** `TestARecordedFailureMeansWhatItsErrorDid`, and Python's `test_a_failure_with_too_many_codes_keeps_the_first`.
