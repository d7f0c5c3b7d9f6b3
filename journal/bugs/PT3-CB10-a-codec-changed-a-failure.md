# PT3, CB10: a codec's error changed a failure in Python

Found by independent tests. A workflow got ciphertext as a failure's message. The details were opened twice, and an error of the second opening dropped them.

**Fix.** A failure is opened once, and keeps the codec's error as its cause. That blocks a run, and `Failure.details` raises it.

**Test.** `test_a_codec_that_fails_once_changes_nothing_in_a_failure`.
