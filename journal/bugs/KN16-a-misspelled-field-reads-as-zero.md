# KN16: in Go, a misspelled field read as zero

A review of the defaults found it. A signal that was typed with `amuont` was accepted, and the run went on with 0.

**Cause.** Decoding accepts unknown and missing fields, as deploys need.

**Fix.** In part. A signal or an update is set aside if a missing field has an unknown one a slip away, unless a run may have acted on it. A field with a wholly new name cannot be told from one that was removed while another was added. Inputs, jobs and keys are not checked, since one that is stored would then never be read again.

**Test.** `TestAMisspelledSignalIsSetAsideUnlessARunHasActedOnIt` and `TestOnlyASlipInTheNameOfAMissingFieldIsRefused`.
