# CY6: after a rollback, the Go SDK of format 9 erased a newer field of a run's input

An independent test of the SDKs found it. A cart whose first input had an extra field lost its discount, and charged too much.

**Cause.** That of [CY2](CY2-a-passed-on-field-ended-the-guard.md): an input with passed-on fields lost its version, which is all that the older SDK goes by.

**Fix.** The input keeps its version, so older code is blocked.

**Test.** "all code is told who made an input and which fields were only passed on". It runs no older SDK.

**Since format 13** this falls under [the rule for values that are read in part](../design/reading-in-part.md), whose tests have replaced the Go tests that are named in quotes.
