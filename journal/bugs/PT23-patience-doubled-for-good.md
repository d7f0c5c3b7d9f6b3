# PT23: each silence doubled Python's patience for good

Found by an independent test of the Python SDK. The call of a terminated run went on for 32 s in a worker that was cut off.

**Fix.** A link goes back to the first patience after a calm minute, and a worker's never exceeds 8 s.

**Test.** `test_patience_is_bounded_for_a_worker_and_ends_after_a_calm_minute`.
