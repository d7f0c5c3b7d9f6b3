# Python read a field of a generic class as another type

A review suspected it for Python 3.12.1. There, `class Page[T]` with hints in strings was refused. If the module had a `T` too, `Page[date]`
gave strings for dates. In every version, a class and its base that used one variable for two types had both fields read as one of them.

**Cause.** `typing` looked for `T` in the module, and the SDK kept one table of variables for a class and all of its ancestors.

**Fix.** Each hint is resolved and bound in the class that declares it.

**Test.** `test_a_hint_that_is_a_string_names_its_class_s_variable_and_not_the_module_s` and
`test_a_class_and_its_base_may_give_one_variable_different_types`, which were run on 3.11, 3.12.1 and 3.14.

**A regression.** An independent test then saw `class Page(Base, Generic[T])` read the `list[T]` of its bare `Base` as dicts, and to write
objects there was refused. By the rules of typing that `T` is `Any`, but the last release gave objects. So a base without arguments again
shares the variables of its heir (`test_a_base_without_arguments_shares_the_variable_of_its_heir`).
