# NN1: older code dropped a set from a run's input

Found by a tester of the core, on real processes. It is a hole in the fix for [lead 15](bug-lead15-older-code-drops-fields-of-an-input.md).

**How it showed.** Version 2 continued as new with a new field of the type `map[string]struct{}`. After a rollback, version 1 was not blocked, and continued without it. Version 2 then found the set empty (D66).

**Cause.** An object counted only through its values that are not zero. A set has none, since its data is in its names.

**Fix.** A dropped object that has any names blocks the run, unless the code knows every field of the input and has only left out a zero struct. TypeScript keeps unknown fields, and has no such check.

**Test.** `TestAMapWhoseDataIsInItsNamesIsNotDropped`.

**Cost.** In JSON a struct of zeros looks like such a map. So older code now also leaves a run to newer code if its input has a new struct field that is zero.
