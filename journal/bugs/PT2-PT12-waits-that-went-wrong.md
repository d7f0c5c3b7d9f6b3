# PT2, PT12: a Python wait failed on `datetime.max`, and blocked on an `assert`

Found by an independent test of the Python SDK. The deadline was rounded up past the limit, and long durations were refused. Only five kinds of exception counted as a type's refusal of a payload.

**Fix.** Timers are cut to the limits. A type's own code may refuse with any exception that is not a typo or the machine's trouble.

**Test.** `test_a_wait_without_end_passes_over_a_signal_that_its_type_refuses`.
