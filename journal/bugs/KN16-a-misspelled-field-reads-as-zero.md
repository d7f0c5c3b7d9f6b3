# KN16: in Go, a misspelled field reads as zero

A review of the defaults found it. A signal that was typed with `amuont` was accepted, and the run went on with 0.

**Cause.** Decoding accepts unknown and missing fields, as deploys need.

**Fix.** None. For a while a signal was set aside if a missing field had an unknown one a letter away. An independent test showed that this lost a sound signal, which had `approver` and left `approved` out. So it was taken back.

**Test.** `TestARenamedFieldDoesNotReadAsZero` is expected to fail.
