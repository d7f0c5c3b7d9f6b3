# The Go SDK accepted values that came back changed, or never

Found by a tester of the clients, on real processes and with no fault.

## How it showed

`Put` succeeded, and then:

- every `Get` failed, for a field of an interface type with methods, and for a whole number beyond 2^53 in an `any`;
- a time whose zone's offset has seconds came back as another instant, as the zero time does in most zones;
- a `[]byte` in an `any` came back as text in base64, and a `big.Float` was cut to 64 bits.

## Cause

The search for lost data looked at fields, and trusted JSON with the rest. Rounded numbers were found only at the read.

## Fix

A value whose type has an interface or an unexported field is decoded at the write, and refused if that fails. So a type that fills its interfaces in `UnmarshalJSON` is still accepted.
Such a time is written in UTC. A `big.Float` is written with all the digits that 64 bits need, and refused if it has more bits. A `[]byte` in an interface is refused.

## Test

`TestAValueThatCouldNotBeReadBackIsRefused` and `TestATimeWhoseOffsetHasSecondsComesBackAsTheSameInstant`.

## Cost

One decoding more for each write of such a type, which was not timed. A writer can no longer store these values for a reader with another type: it must use that type too.
A `big.Float` of fewer than 64 bits has a longer text than before, so a swap by value does not match one that was stored earlier.

## Relatives

A failure's details were already read back. Other things in an `any` still come back as JSON has them: a struct as a map, a time as a string, and a number as a `float64`.
