# PT28, PT30, LD17, CB5, CB6: Python misread or refused sound values

Found by independent tests. A cache took `A | B` for `B | A`. A time in a repeated hour never equals its copy. A text of many brackets overflowed the parser. Python 3.14 evaluates all of a function's hints at once. A `TypedDict` overlooks `NotRequired` in a hint that is a string.

**Fix.** The cache also goes by a hint's spelling, times are compared by their difference, such a text is quoted, unknown hints stay unevaluated, and the marks are read from the resolved hints.

**Test.** The last five in `sdk/python/tests/test_values.py`, from `test_a_result_is_read_by_its_own_order_of_a_union`. That of CB5 shows the fault only on Python 3.14.
