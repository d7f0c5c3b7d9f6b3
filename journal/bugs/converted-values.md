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

## What is left

- Code that sets a leaf to the very value that it was read as has not changed it. The stored form stays, and only other code sees that. `dropping` forces the write.
- A higher version writes a next input as it has converted it, just as it may drop a lower version's fields.
- A conversion inside bytes or one text of a type's own making is not seen in a binary `CustomEncoding`, nor in a text that the code has changed.
- A Go type that rounds a `big.Float` to a precision of its own is taken to convert it. So the digits stay only while the code leaves the number alone.
- A union within a pydantic model is pydantic's to choose, so a long fraction for an `int` can still pick its next type. Writing that back is refused.
