# CN1 to CN5, CN7: what the fixes of the Python SDK broke or left out

An independent test of the clients found them all.

| id | how it showed | cause | fix | test |
|---|---|---|---|---|
| CN1 | One error of a codec replaced a failure's message. | `seal_text` swallowed it. | It blocks the run, which is tried again. | `test_a_message_outlasts_an_error_of_the_codec` |
| CN2 | A name was always dialed at its frozen node. | Each dialing began at the first number. | Later ones shuffle the numbers. | `test_a_name_is_not_always_dialed_at_its_first_number` |
| CN3 | A float with 17 digits could not be written back. | Only the shortest spelling counted as exact. | Both do. | `test_a_float_that_is_spelled_with_17_digits_is_not_rounded` |
| CN4 | An `except` that ended by another exception was blocked. | Nothing before its `raise` was expected to raise. | Any further call, and a loop without end, is a doubt. So of several steps before a `raise`, only the last is refused. | `test_an_except_block_may_end_by_a_failure` |
| CN5 | `execute` said "not applied" of a run that had completed. | `not_found` was passed on as it came. | Its outcome is unknown. | `test_a_run_that_is_gone_may_have_applied` |
| CN7 | `Page[int](...)` could not be stored. | `__orig_class__` counted as data. | It does not. Nor does a cache that a property fills alike in the value as it is read back. One that only a method fills is refused, since to try the method could repeat an effect. | `test_a_generic_dataclass_may_be_made_with_its_type`, `test_the_lazy_cache_of_a_property_is_not_data` |

For the rest of CN7, `test_the_lazy_cache_of_a_method_is_not_data` is expected to fail.
