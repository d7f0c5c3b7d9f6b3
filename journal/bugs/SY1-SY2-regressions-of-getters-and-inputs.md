# SY1, SY2: faults in the fixes of CY3 and GO6

An independent test of those fixes found them.

| id | how it showed | cause | fix | test |
|---|---|---|---|---|
| SY1 | TypeScript dropped a private field of code that was compiled for an older target. | The compiler's error passed for V8's, though no other check sees such a field. | The error must name a `#` member. | `lost-values.test.ts` |
| SY2 | An input of 60 linked tasks used up a worker's memory. | Inner objects were listed by every path. | Each is entered at most twice, down to 64 levels, in Python too. | `pairs.test.ts`, `test_objects_that_are_linked_many_times_over_are_not_walked_by_every_path` |
