# TG3: Go was refused its own round amount

Found by an independent test of the rule for writing back. TypeScript had respelled `120.00` as `120`. Python refused times without seconds, and sets of decimals.

**Cause.** Go refused a whole number that gains a point. Python knew only strict times, and paired a set's items by their spelling.

**Fix.** Go spells such a number whole again, as Python does. TypeScript puts the shorter forms of a time back, and Python pairs by worth. Python's shorter times and Go's keyed swap are still refused, since letting them pass caused TL7 and TL8.

**Test.** `TestAWholeNumberStaysWhole` and `test_what_is_only_respelled_is_written_back`.
