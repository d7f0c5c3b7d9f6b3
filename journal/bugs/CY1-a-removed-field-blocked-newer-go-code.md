# CY1: Go code that had removed a field of its input was blocked for good

An independent test of programs for the last release found it. A batch continued as new with the rest of a list whose elements had lost a field. No version freed the run.

**Cause.** [The fix of GO6](GO6-older-code-erases-a-field-of-a-first-input.md) took every unknown field of a first input for that of newer code, and blocked the run if it had no place.

**Fix.** The manual asks for a higher version when a field is removed. So only code of version 0 is blocked, and its error names that way out.
Other code passes on all fields if they fit, and otherwise those at the top. Before the raise it passes on none, since the next generation would be blocked for them.

**Left.** Older code with a version above 0 can so drop a newer field, as in the last release ("older code with a version loses no field of a first input"
is expected to fail). A first input has no version, so nothing tells the two apart. Code of version 0 whose callers send more than it reads must raise its version.

**Test.** "code with a version may have removed a field of a first input".

**Since format 13** this falls under [the rule for values that are read in part](../design/reading-in-part.md), whose tests have replaced the Go tests that are named in quotes.
