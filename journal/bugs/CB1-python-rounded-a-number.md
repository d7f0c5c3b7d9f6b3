# CB1: a Python transaction rounded a number that it never touched

Found by an independent test of combined features. A number with more digits than a float holds was read as a float, and written back so.

**Fix.** A put that rests on a read is refused if it replaces such a number by its rounded form, unless `dropping` names it. A put of `Any` by version now costs a read.

**Test.** `test_a_put_does_not_round_a_number_that_it_has_read`.

**The rest.** A review suspected that a number which is only passed on is rounded too. It was, in a run's next input and in any copy.
Even a pydantic `Decimal` was read rounded. Now such a number is a `float` that remembers its digits, as a time does its nanoseconds, and
a model gets it as a text where it wants a `Decimal`. Other fields of a model still round it. To block the run for such a next input was taken back,
since an independent test showed that it stopped a sound run that began with 9.300000000000001 (SY3).
The price is that a library which takes no subclass of `float` refuses such a number.

**Tests.** `test_a_number_that_is_only_passed_on_keeps_its_digits`, `test_a_next_input_keeps_the_digits_of_a_number`,
and `test_a_model_reads_a_decimal_with_all_of_its_digits`. `test_a_model_keeps_the_digits_of_a_float_in_a_next_input` is expected to fail.
