# SD15: a swap by value over a new field was a conflict

Found by an independent test of the SDKs. A Python step failed for good, though nobody else had written.

**Cause.** A value with an unread part counted as another value. Go compared bytes, so a field in a `Rest` that was not the last did the same.

**Fix.** The value matches if it is read as the expected one, and the rule for writing back then judges the write. Python also sends the value that it had encoded at the call, where it encoded it again after an await.

**Test.** `test_a_swap_by_value_over_an_unknown_field_is_refused_and_is_no_conflict`, `test_a_swap_stores_the_value_as_it_was_at_the_call` and `TestASwapByValueTakesAnySpellingAndErasesNoField`.
