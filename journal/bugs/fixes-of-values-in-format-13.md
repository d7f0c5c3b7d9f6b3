# The fixes of values and keys, in format 13

An independent test of the fixes in [values](values-in-format-13.md) and [keys](keys-in-format-13.md) found these on real processes, before the release.

## Mended

| what went wrong | cause | fix | test |
|---|---|---|---|
| **Loss.** Pydantic still wrote a default over Go's `ID` or `Months`, if a factory, `__post_init__` or a validator had made it. | The fix knew a default only by comparing it with the declared one. | Whatever pydantic writes passes for a name in another case only if its value is the same. | `test_nor_does_one_that_is_made_anew_or_by_a_validator` |
| **Loss, and wrong refusal.** A Python put erased a field that its own transaction had added. It was refused after a delete, or after a put with `dropping`. | It was judged by the stored value. | It is judged by what the transaction has left in the key, as in the other SDKs. | `test_a_put_is_judged_by_what_its_own_transaction_has_left_in_the_key` |
| **Loss.** A TypeScript `encode` that validates and strips erased a field, if the value was invalid until the code had changed it. | The fix guessed that a codec writes the fields that it has decoded. | That is assumed only of `checked`. Any other codec that cannot encode what it has read is refused, even if it would have lost nothing. | "a codec of the user's that cannot encode…" |
| **Loss.** TypeScript wrote null over a whole value that a schema had read as null. | Only fields were looked at. | It is refused. | "a whole value that is read as null is lost" |
| **Wrong refusal, from a fix.** Go refused types that read 0.30000000000000004 as cents, or 1700000000.5 as seconds, and the dropping of a time near a kept one. | Any number with a `float32`'s digits counted as a rounding. | The type must hold a `float32`, and those digits must be new. | None now: [a plainer rule](../design/writing-back.md) refuses a number that a type changes. |
| **Rounding.** A Go type that decodes itself rounded a `float32` beside an equal number, and a float in quotes. | Numbers were a set, without texts. | They are counted. | `TestAnotherNumberNeitherHidesNorFeignsARounding` |
| **Wrong refusal, from a fix.** A Python union did not try a later type that holds a long number. **Wrong answer.** A union of dataclasses still read such a value as its next type. | The first refusal ended the read, and only a model's was known. | A later type is taken if it reads all of the value. | `test_a_later_type_of_a_union_may_hold_a_long_number`, `test_nor_of_a_union_of_dataclasses` |
| **Wrong refusal.** Python's `dropping` ignored the name of a whole object, and `[][].toll`. | It matched only whole paths. | A name stands for all within it. | `test_dropping_takes_a_whole_object_and_lists_within_a_list` |
| **A late effect.** With `--exec 'timeout 20 ./bill.sh'`, the script outlived its consumer's death, and its lease. | The shell forks, so `timeout` is no leader, and makes a group of its own. | The command has a session, and each group in that is ended. That needs `/proc`, so elsewhere only the first is. | `TestWhatACommandRunsUnderTimeoutIsEndedToo` |

## FX1, mended afterwards

FX1: TypeScript and Python let a type sort a list, or be a set, and so pair items by their contents. A type that cuts `[0,5,0]` to `[0,5]` looks like a set.
One that sorts rows can pair a lost field with another row's default, which was shown only in TypeScript. To compare by position would refuse all sets and sorted lists.

The excuse for sets went: a list that comes back shorter has lost an item, also if a set has merged two equal ones. And if changed rows have also
changed places, which shows in a value that comes back only in another row, each must fit into all. That can refuse a type which sorts and changes rows of
different shapes, and loses nothing. One assertion in each SDK demanded that a set may merge duplicates, and now demands the refusal.

## What held

- Go's, TypeScript's and Python's types gave the same verdicts with a payload codec as without.
- 72 looping runs, with a codec, through a node's kill and another's pause. Their inputs came from a start, a job, a schedule, a parent, an outbox and a fork.
  In each SDK a narrow type blocked its run, a loose one kept the field, and `dropping` removed it. A Go loop did the like under `keelsontest`, with a crash at each step.
- Eight clashes of starts and keyed signals within a transaction. None said "carried out" wrongly.
- A search of the examples and guides found none that writes back a partly read value, consumes into a pipe without a flag, or waits again in a race.

## Leads

- A Go type that decodes itself rounds a long text in a `big.Float` that it holds in an unexported field.
- A Python union takes a fraction in an `int` for a misfit, however long it is, and so may read the value as its next type. Both [were mended](converted-values.md).
- With a payload codec, a Python worker logs why a run is blocked in the encoded form. Go and TypeScript log the text.
- A start and then a signal with another workflow's start, in one transaction, are told of "a live run" that was undone with them.
- The leads of the two earlier files were read, and not tried again.
