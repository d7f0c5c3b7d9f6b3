# SD13: a deep copy in Python cut nanoseconds

Found by an independent test of the SDKs. A copied dataclass was written back with microseconds.

**Cause.** The digits are in an attribute, which the `__reduce__` of a time and of a duration leaves out.

**Fix.** Both subclasses pass it on.

**Test.** `test_a_copy_keeps_the_nanoseconds`.
