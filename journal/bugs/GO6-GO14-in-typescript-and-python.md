# TypeScript and Python erased a field of a first input, and hid that an update had applied

An independent test of the TypeScript SDK named these as likely twins of GO6 and GO14. Both showed, in Python too.

**Cause.** A schema or a dataclass drops the fields that it lacks, and only inputs with a version were checked for that. So older code
that continued as new erased them. And an error of decoding said nothing of its request's outcome.

**Fix.** Such fields are passed on by [Go's rule](CL2-CL4-CL6-changed-or-moved.md), with an object's field names in place of its type.
Where that cannot place a field, as in an edited element of a list, the run is blocked. A field that the code reads under another name is
not passed on. An answer or a result that does not decode says that the outcome is unknown.

**Left.** Before the raise the fields are still dropped, since the next generation would be blocked for them.

**Test.** `sdk/typescript/test/pairs.test.ts` and `sdk/python/tests/test_pairs.py` play seeded edits with pairs of older and newer types.
See also `test_a_result_that_does_not_decode_says_that_its_run_may_have_applied`.
