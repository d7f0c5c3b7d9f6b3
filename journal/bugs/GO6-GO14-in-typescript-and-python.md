# TypeScript and Python erased a field of a first input, and hid that an update had applied

An independent test of the TypeScript SDK named these as likely twins of GO6 and GO14. Both showed, in Python too.

**Cause.** A schema or a dataclass drops the fields that it lacks, and only inputs with a version were checked for that. So older code
that continued as new erased them. And an error of decoding said nothing of its request's outcome.

**Fix.** Such fields at the top of the input are passed on, but for one that the code reads under another name. An answer or a result that
does not decode says that the outcome is unknown.

**Wrong guess.** The first fix also passed on the fields of inner objects, which it matched by content, and blocked the run where it could not.
An independent test showed that it gave one row another's fields (SX1), and blocked a sound run that replaced a list (SX2). That part was taken back.

**Second fix.** The SDK notes where each inner object is before the code runs, and again at its end. An object's unknown fields follow its identity,
so nothing is matched by content, and no run is blocked. An object that the code fills with another's content keeps its own.

**Left.** A copy gets none, since it looks like a new object (`test_an_unknown_field_of_a_copied_inner_object_is_passed_on` is expected to fail).
They are also dropped if the type renames inner fields, or reorders or rewrites what it reads, which hides where an object came from.
So are all before the raise, since the next generation would be blocked for them.

**Test.** `sdk/typescript/test/pairs.test.ts` and `sdk/python/tests/test_pairs.py` play seeded edits with pairs of older and newer types.
See also `test_a_result_that_does_not_decode_says_that_its_run_may_have_applied`.
