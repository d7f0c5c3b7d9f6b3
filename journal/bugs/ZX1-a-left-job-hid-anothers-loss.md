# ZX1: in Go, a job that one branch had left hid the loss of another's

An independent test of the fix of WX6 found it. The run charged for a job that a rival had acked.

**Cause.** An extension reported only the last job whose lease had run out.

**Fix.** It reports all, and any that was not left counts.

**Left.** The loss of a job that its branch has made a call for fails no later call. `make open-checks` shows that.
To count that loss [was tried](LF6-LF8-CX1-jobs-after-a-join.md), and failed sound runs. A branch that pops, asks whether the job is due, and leaves it
has the same history as one that fetches something for a later charge. The last release allowed the first. For the second, extend the lease in a step.

**Test.** "a job that was left hides no others loss" (a test until format 13).

What was left ended with [a rule](../design/three-rules-for-steps.md): a popped job is held until it is acked or released. That replaced this test.
