# Y4: TypeScript lost a field to a `toJSON` with a list of names, and the fields of an array

Found by a tester of the fix for K9.

## How it showed

A base class's `toJSON` filtered `Object.entries(this)`, and a subclass's field was silently lost. So was a field of an array. And an empty subclass of a class with a `#private` field was refused with the untrue reason that a field would be lost.

## Cause

Any read of a field counted as proof that it is kept, and listing the fields reads them all. Only the elements of an array were looked at. The proxy that notes the reads makes the method throw at its first private field.

## Fix

A `toJSON` that lists the fields is tried on a copy that lacks the one in question. That is refused unless the method asks for it by name, or gives something else without it. An array with a field is refused.

The third case is still refused, and the error now says that the field *might* be lost. What the method reads after a private field cannot be seen without changing the user's object, and to accept it would let a loss through.
The refusal loses nothing, and says how to end it.

## Test

Three cases in `lost-values.test.ts`.

## Cost

Such a `toJSON` is called once more for each field that its form does not have by name, and each array's keys are listed. Neither was timed. The array that `String.match` gives has fields, so it must now be copied before it is stored.
