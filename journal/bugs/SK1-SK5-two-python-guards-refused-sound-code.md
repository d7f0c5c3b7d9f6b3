# SK1, SK5: two new guards in Python refused sound code

Found by an independent test of the fixes of PT15 and PT7. The first took exceptions that the interpreter or an `__aexit__` catches for bugs. The second dumped a union by its first option, whose fields then seemed lost.

**Fix.** Those exceptions count as caught. A survey dumps a union by the option that has loaded it.

**Test.** `test_code_that_catches_an_exception_may_take_steps_meanwhile`, `test_a_union_knows_the_fields_of_the_type_that_it_is_read_as`.
