# CL7: a transaction rounded a long decimal that it never touched

An independent test of the clients found it, in a `map[string]any`.

**Cause.** Only the names of the stored and the written value were compared.

**Fix.** Digits that a float64 in an interface lacks are carried over like an unknown field, unless the code has changed the number.

**Test.** "an untouched number in an interface keeps its digits".

**Since format 13** this falls under [the rule for values that are read in part](../design/reading-in-part.md), whose tests have replaced the Go tests that are named in quotes.
