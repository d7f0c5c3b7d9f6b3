# Values that are read in part, in format 13

An independent test of the rule found these on real processes, before the release. [The rule](../design/reading-in-part.md) has its own page.

## Mended

| what went wrong | cause | fix | test |
|---|---|---|---|
| **Loss.** After a rollback, the Go, TypeScript and Python workers of `c0b31c01` erased an inner field that a higher version had put into an input. On that release's nodes they block the run. | If the input also had a passed-on field, format 13's views hid its version, and the thin link did so in every format. Those SDKs took it for a first input, of which they keep only what they can. | Nodes report both as they are. Today's SDKs draw the conclusion themselves. | `TestAllCodeIsToldWhoMadeAnInputAndWhichFieldsWereOnlyPassedOn`, `TestAProcessIsToldWhoMadeAnInputAndWhichFieldsWerePassedOn` |
| **Loss.** TypeScript erased unknown fields if the value could not be stored until the code had changed it, as with a default of `Infinity`, a `Set`, or an `encode` that validates. | Any exception counted as "not of this codec's kind". | The decoded value stands for what would be written. | "a value that cannot be stored as it was read is checked too" |
| **Loss.** A dataclass that pydantic reads wrote `{"months":0}` over `{"Months":12}`. | `exclude_unset` does nothing for a dataclass, so its default passed for the field. | A default passes for a name in another case only if it is equal. | `test_nor_does_that_of_a_dataclass_which_pydantic_reads` |
| **Loss.** Python wrote null over a value that a validator had turned into `None`. | Only names were compared. | It is refused, as in TypeScript, unless the value is empty or zero. | `test_a_value_that_is_read_as_none_is_lost_unless_it_is_empty` |
| **Rounding.** Go rounded a `float32` in a type with `UnmarshalJSON`, and a long text in a `big.Float`. | It looked only for the nearest `float64`. | Both are refused. | `TestATypeThatDecodesItselfDoesNotRoundToAFloat32`, `TestABigFloatDoesNotRoundALongerText` |
| **Wrong answer.** With `Paid \| Open`, Python read a `Paid` with a long decimal as an `Open`. | The union took the refusal of the number for a misfit. | The refusal ends the read. | `test_a_long_number_does_not_make_a_value_the_next_type_of_its_union` |
| **Wrong refusal.** TypeScript and Python refused a list in which a default, or a dropped field, made two rows equal. | One whole row accounted for all the written rows like it. | It accounts for one. | "rows may become alike…", in both |
| **Wrong refusal.** Python ignored the guide's `legs[].toll` in `dropping`. | Its paths have no `[]`. | It takes both spellings. | the same |

## An assumption

A type that turns a value into another counts as having read it, since nothing tells that from a respelling. So a fallback for an unknown enum is written back,
and a JavaScript `Date` or a pydantic `datetime` cuts off Go's nanoseconds. To refuse those would stop most programs that share times with Go. [A later rule](converted-values.md) ended this assumption.

## What held

- Some 60 Go types and stored values, by a transaction and by a swap: embedded, doubled and nested `Rest`s, names in two cases, floats, `any`, required fields.
- Continuing as new from a branch or through a wrapped error. A missing required field in a commit, a call and a child's result. Python's cleanups during a bug.
- 128 runs of 100 generations, each of which added to one of 16 keys, with unknown fields in most inputs and keys. They began under `c0b31c01`. Nine workers, of both releases and all three
  languages, with and without a place for the rest, shared them through a rolling upgrade, the raise, six kills and three pauses. Every last input and key was exact, before and after these fixes.

## Leads, which lose nothing

- Go's `Dropping` does not reach into an unknown field at the top of a key that has no `Rest`, nor into a `Rest` under a name that is stored in another case. The field stays.
- For a long number in a Go type that decodes itself, `Dropping` must name the whole type, and not the float.
- Payload codecs, forks and schedules were left to [a test of these fixes](fixes-of-values-in-format-13.md).
