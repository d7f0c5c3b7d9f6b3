# TG4: two times in a millisecond refused an edit of neither

Found by an independent test of the rule for writing back. An order and its payment each had an `updatedAt` from Go.

**Cause.** A time in an edited record was known only by its name and its cut value.

**Fix.** None. To let the path decide left the digits with the wrong record if the code exchanged two, and was taken back.

**Test.** Its check in `internal/lab/cmd/openbugs/testdata` is expected to fail.
