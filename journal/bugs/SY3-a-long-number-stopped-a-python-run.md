# SY3: a long number in a model's float stopped a Python run

An independent test of [the fix of CB1](CB1-python-rounded-a-number.md) found it. A run that began with 9.300000000000001 could never continue as new.

**Cause.** That fix blocked a run whose next input would round any number, even one that the code had declared as a float.

**Fix.** The block was taken back. So a pydantic model rounds such a number in silence, which is a part of CB1 and is [open](open.md).

**Test.** `test_a_model_keeps_the_digits_of_a_float_in_a_next_input` waits for the run's end, and is then expected to fail over the digits.
