# ZX2: older Go code was refused an edit that made a struct equal to another

An independent test of the fix of SX5 found it, with a shipment that got the status "done", as its payment had.

**Cause.** A struct with a new text and another's content was taken for a copy, even if a copy would have written the same bytes.

**Fix.** It passes if every struct that had that content also has the unknown fields that it is to keep, at any depth.

**Left.** If those fields differ, an edit and an assignment leave the same memory and need different bytes, so the write is refused. `make open-checks` shows that.
To refuse more would narrow [SX5](CL2-CL4-CL6-changed-or-moved.md), but would also refuse counts that meet by chance. "a struct that is assigned over another inherits no field" shows that side, and is expected to fail.

**Test.** "a struct may become like another that has the same unknown fields".

**Since format 13** this falls under [the rule for values that are read in part](../design/reading-in-part.md), whose tests have replaced the Go tests that are named in quotes.
