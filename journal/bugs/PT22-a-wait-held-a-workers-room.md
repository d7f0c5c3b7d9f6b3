# PT22: Runs with nested branches hang in a healthy Python worker, show no failure, and cannot be canceled

Found by an independent test of the Python SDK.

**Cause.** It is that of GO17: the worker's engine waited for a partition without a bound.

**Fix.** The bounds of GO17, since Python's workers run on that engine.

**Test.** The tests of GO17. The original case holds.
