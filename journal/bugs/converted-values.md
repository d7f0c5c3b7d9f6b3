# Values that a type converts

**The problem.** A type that turned a value into another counted as having read it. So older code wrote an enum's fallback over a state that
newer code had stored, and pydantic or a `Date` cut off Go's nanoseconds, although the code had changed only another field. It had been
[an assumption](values-in-format-13.md#an-assumption).

## The rule

Three values are compared: the stored one, what the type writes for that, and what the code writes. A leaf is converted if the first two differ.

1. Outside lists, a converted leaf that the code writes as it was read gets its stored form back.
2. An item of a list is known only by being unchanged, wherever it has moved. If an edited or new item has the converted value, the write is refused.
   In TypeScript and Python a cut time is put back there too, if only one stored time reads as it. Go's `time.Time` cuts nothing.
3. The result must read as what the code wrote. So an amount and a unit that were converted together are kept together, or the write is refused.
4. A path in `dropping` is written as the code has it.

| option | what came of it |
|---|---|
| Refuse every conversion | It would lose nothing. But nothing tells a fallback from a respelling, so it would stop all types that tidy a text, and most programs that share times with Go. |
| Pair the items of a list by position | An edited row and a replaced one look alike, so a new row would get an old one's state. [The carrier](../design/reading-in-part.md) made such guesses. |
| Keep the digits in a subclass of `datetime`, as for dataclasses | Not built. It would do nothing for enums. |

Go looks only at types with a part that has methods of its own, other than `time.Time` and `json.RawMessage`. Those pay one more decoding and encoding for a put after a read.
The others test one flag, and allocate nothing more. Python stops early if the type writes the stored bytes again.

## Mended

| what went wrong | test |
|---|---|
| **Loss.** Go wrote back the default of an `UnmarshalJSON` or `UnmarshalText`, or left the field out if that was zero. A map's key was replaced likewise, which is refused. | `TestAnEnumsFallbackIsNotWrittenBack`, `internal/client/codec/converted_test.go` |
| **Loss.** Python wrote back an enum's `_missing_`, and pydantic's cut time. | `sdk/python/tests/test_converted.py` |
| **Rounding.** A Go type rounded a long text in a `big.Float` in an unexported field. Only the type itself had been looked for. | `TestABigFloatInAnUnexportedFieldDoesNotRound` |
| **Wrong answer.** A Python union read a value as its next type if an `int` met a fraction that is too long for a float. A short fraction is still a misfit. | `test_a_long_fraction_for_an_int_does_not_make_a_value_the_next_type_of_its_union` |
| **Loss.** A default replaced a stored null, in all three SDKs. A null is a leaf like any other. Only an empty list or map, and Python's empty bytes, count as its spelling, since Go writes null for those. To keep that null too would refuse sound edits of Go's rows, and swaps with a key. | `TestADefaultDoesNotReplaceAStoredNull`, and its twins in the other SDKs |
| **Rounding.** A `big.Float` with a precision of its own was taken to convert a number, so a change lost the last digits. That is not the code's arithmetic, which never saw them. The floats in the decoded value are compared with the stored numbers, and the write is refused whatever the edit, as for a `float64`. | `TestABigFloatWithAPrecisionOfItsOwnDoesNotRound` |
| **Wrong answer.** A union within a pydantic model took a type that overlooks a long number, if an `int` could not hold that. The model also reads the data with such numbers cut to whole ones. If it then reads a field that it had overlooked, the read is refused. | `test_nor_of_a_union_within_a_model` |
| **Wrong answer.** A model read 1.00000000000000000001 as 1 if a field that it skips held 1. The numbers had been counted without their paths. | `test_a_skipped_field_with_the_same_float_does_not_hide_a_rounding` |

## What is left

Four cases are [the code's own write](../design/reading-in-part.md#what-is-the-codes-own-write).
