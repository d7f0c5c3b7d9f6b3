# KN16: in Go, a misspelled field reads as zero

A review of the defaults found it. A signal that was typed with `amuont` was accepted, and the run went on with 0.

**Cause.** Decoding accepts unknown and missing fields, as deploys need.

**Fix.** None. For a while a signal was set aside if a missing field had an unknown one a letter away. An independent test showed that this lost a sound signal, which had `approver` and left `approved` out. So it was taken back.

No refusal is right in both stories. `{"Balance":5}`, read by a type with only `Cents`, is also what sound newer code writes that has added `Balance` and omits a zero `Cents`.
Only a type that declares a field as required could tell them apart, and that would be a feature.

**Test.** "a renamed field does not read as zero" is expected to fail.

**Since format 13** this falls under [the rule for values that are read in part](../design/reading-in-part.md), whose tests have replaced the Go tests that are named in quotes.
