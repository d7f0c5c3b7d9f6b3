# NN1: older code dropped a set from a run's input

Found by a tester of the core, on real processes. It is a hole in the fix for [lead 15](lead15-older-code-drops-fields-of-an-input.md).

**How it showed.** Version 2 continued as new with a new field of the type `map[string]struct{}`. After a rollback, version 1 was not blocked, and continued without it. Version 2 then found the set empty (D66).

**Cause.** An object counted only through its values that are not zero. A set has none, since its data is in its names.

**Fix.** A dropped object that has any names blocks the run, unless the code knows that field and has only left out a zero struct. TypeScript keeps unknown fields, and has no such check.

**Test.** `TestAMapWhoseDataIsInItsNamesIsNotDropped`.

**Cost.** In JSON a struct of zeros looks like such a map. So older code now also leaves a run to newer code if its input has a new struct field that is zero. A tag of `omitzero` on the new field avoids that.

## What a tester of this fix found (RR1, RR3)

Whether the code knew every field was first asked by a strict decoding, which reaches neither an `UnmarshalJSON` nor a `CustomEncoding`. With the first, a set was still dropped. With the second, code could be blocked on an input of its own.
Now `true` is put in the place of the one object, and the type decodes that in its own way. If it refuses, it knows the field. `TestATypeThatDecodesItselfKnowsOnlyTheMapsThatItWritesBack` shows both.

Another tester showed on real processes (WX1) that a type which refuses any other spelling of its input, as by a prefix, would seem to know every field. Its refusal now counts only if it takes the input without the `true`.
`TestATypeThatRefusesAnotherSpellingDropsNoMap` shows it. Such a type can still be blocked as in RR3. By reading, a set can still be dropped from a list of several kinds, if another kind has a struct of the same name.
