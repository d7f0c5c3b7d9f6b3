# Converted values in TypeScript

[The rule on values](../design/reading-in-part.md) compared only the names of fields, which left three silent losses.

| what was lost | what happens instead |
|---|---|
| A `Date` cut Go's nanoseconds, and an enum's fallback replaced the stored state, though the code had touched neither. | A leaf that is written as it was read gets its stored form back: in a put after a read, a swap, and a next input. |
| A schema dropped one item of a list and added another. | If the other stands in its place, that is a conversion, and the stored item is kept. Otherwise the write is refused. |
| A schema sorted rows, changed all that told them apart, and moved a field. | Untouched rows are written as they were stored. An edit is refused. |

The code is `sdk/typescript/src/converted.ts`, and the tests are `test/converted.test.ts`.

## The rule

- An item of a list that is written as it was read is that item, wherever it stands. In an edited or new item only a time is put back, since a fallback there
  may be the code's own choice. Any other converted value there is refused. A mere respelling is written as the code has it.
- A stored item pairs with the decoded one that has all its leaves, or else by position if no item has moved. Otherwise the write is refused.
- What is written must decode to the code's value. That refuses an amount and a unit that are converted together, once one has changed.
- A swap with an idempotency key is refused if it would put a form back, since its repeat could not send the same bytes.

## Options that were not built

- To refuse every conversion would stop all programs that share times with Go.
- To keep times and refuse the rest has no blind spot, but would stop schemas that trim or coerce, even on values that they had stored themselves.
- To pair edited items by likeness is a guess.

## What remains

A default also replaced a stored null, which is [mended](converted-values.md#mended). Four cases are
[the code's own write](../design/reading-in-part.md#what-is-the-codes-own-write), among them all that a codec does whose encoding is not JSON.
