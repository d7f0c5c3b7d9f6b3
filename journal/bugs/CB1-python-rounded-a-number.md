# CB1: a Python transaction rounded a number that it never touched

Found by an independent test of combined features. A number with more digits than a float holds was read as a float, and written back so.

**Fix.** A put that rests on a read is refused if it replaces such a number by its rounded form, unless `dropping` names it. A put of `Any` by version now costs a read.

**Test.** `test_a_put_does_not_round_a_number_that_it_has_read`.
