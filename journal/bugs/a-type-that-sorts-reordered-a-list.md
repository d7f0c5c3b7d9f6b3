# A type that sorts reordered a stored list, and TSX4

**Found by** the author of [the rule for writing back](../design/writing-back.md), as one of its remainders. An independent test (TSX4) found that a schema which tidies and sorts could not write back its own list.

**It showed** as `[2,1]` that became `[1,2]` in an edit of another field, in all three SDKs.

**Cause.** The comparison let any list change its order, since a set has none and JSON spells both alike.

**Fix.** Another order is refused like any other change, unless the type reads a set.

| SDK | a set is |
|---|---|
| Go | a type that is no slice or array, and holds a map or no slice at all. So is a list whose order varies within 256 readings, as it does after a pass through a map. Its verdict would otherwise be chance. |
| Python | a `set` or a `frozenset` in the value that was read |
| TypeScript | a `Set` or a `Map` in that value |

A refusal alone would have stopped each program that appends to a list which its own type sorts. So Go and TypeScript store such a list sorted, as they store a text trimmed. Python has always refused that put.
Items are now paired without regard to case and space first, which ends TSX4.

**Costs.** An unsorted list that is already stored needs `dropping`, or a type that keeps its order. That includes Python's `list(set(items))`, whose order differs between processes:
its puts were already refused in 340 of 1,000 trials with four texts. A sorted first put shares [TL9](TL2-TL3-TL6-TL9-open-refusals-of-values.md). A Go type that sorts pays for the 256 readings once in each process.
Nothing was timed. Beyond the pairing, a value whose lists keep their order takes no new path.

**Left.** Python and TypeScript find a set by its field's name. In a value that holds one, a sorted list still passes if it has that name too, or is stored under another name than its field's.
In Go, so does one beside a shuffled slice, or in an undeclared part of a type that holds a map.

**Tests.** `TestAnEditThroughATypeIsThatOfThePlainJSONOrIsRefused` has unsorted tolls for all SDKs. Sets and first puts are in `lists_test.go`, `converted.test.ts` and `test_converted.py`.
