# Partly read values in TypeScript and Python

**Problem.** Both SDKs carried a first input's unknown fields into the next input. That needs to know which new object stands for which old
one, and object identity was the guess. It lost the fields of a copy (GO6), of a set, a `RootModel` or a dict of times (SY6), and beyond
1,024 fields (SY5). Long decimals were refused only if the edit wrote their rounded form back to the same place, so a copy was rounded (CB1).

**Rule.** Only the type and the stored bytes decide. The SDK decodes the stored value, encodes it again, and compares the two. If a part is
gone, a put after a read is refused and a continue-as-new blocks the run, unless `dropping` names the part. `pass-on.ts` and `_pass_on.py`,
366 lines, are deleted.

## Comparing arrays

| option | why not |
|---|---|
| Count fields by their paths without indexes, as TypeScript did | In a union of rows, a default that one kind fills in hides the loss of its namesake in another. |
| Pair elements by position, as Python did | A sorted list looks damaged, and rows that a set has merged, or a validator has filtered, are not seen. |
| Find each row's best match | Quadratic in the common case, in which every row has the unknown field. |
| **Leave out the elements that come back whole, and pair the others in order** | Chosen. A type that sorts rows of different shapes and also changes them can still be refused wrongly, which loses nothing. [FX1](../bugs/fixes-of-values-in-format-13.md) closed two gaps in it. |

A pydantic model is compared without its defaults. Otherwise the default of `months` passed for a stored `Months`, which the model had not read.

## Numbers

A JavaScript number cannot carry digits, so the read is the last place where a rounding can be seen. But an earlier attempt to block
on long numbers stopped a run that began with 9.300000000000001 (SY3), which is merely a float printed with 16 digits. So a number is read if it
is the nearest float's shortest form, or that float rounded to any number of digits. A prototype of this took 600,000 spellings. It used
`toExponential`, which stops at 100 digits and rounds a half up where C rounds it to even, so the SDK counts with `BigInt`. Seeded tests try 5,000 floats in
TypeScript and 1,500 in Python, each in several spellings, and a number beside each.

Such a refusal blocks a run even in a step with a limit on attempts, unlike other values that do not decode: the value is sound, and other code can read it.

Python's own floats keep their digits, as before. A pydantic model is asked what it has made of the number, since its hints do not
tell what an alias, a union or a validator takes. A field that it ignores is no reason to refuse the read, but one kept by `extra="allow"` is.

**Left out.** `dropping` does not take a field out of a loose value, as it does out of Go's `Rest`. A schema does not say which fields it
has declared, so `"*"` would erase all. Code deletes such a field itself.

CN7 stays a refusal: a cache that only a method fills looks like data, and to try the method could repeat an effect.
