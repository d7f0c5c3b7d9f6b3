# Nulls and long numbers, tried on real processes

An independent test of [the last fixes of converted values](../design/reading-in-part.md#what-is-the-codes-own-write) made about 130 edits, with today's three SDKs and with those of `c0b31c01`.
It also passed nulls through loops and swaps. It found no loss, and two refusals that gained nothing.

| find | cause | fix |
|---|---|---|
| TypeScript refused a put if the schema sorts a list by a field that can be null, or leaves out its nulls. `c0b31c01` took both. | A null fitted any item, so items were paired wrongly. | Items pair by their nulls first. Those without a leaf get the places that are left. |
| Go refused to edit an item of a list whose `big.Float` was stored as `"1000000"`. | That is written as `"1e+06"`, and only zeros at the end counted as another spelling. | The two are compared as numbers. |

The old and the new pairing were compared on 230,000 seeded edits. Without a sort, nothing is newly refused or written otherwise. With one, 119 of 150,000 are newly refused.
Each of the six that were read had an empty object that moves beside a converted item, and the old code wrote the conversion.

Go's own nulls, for nil pointers, slices, maps and bytes, pass through all three SDKs' plain types, also in an edited item.

## The price of the rule

A type with a default for null, as in `note ?? ""`, cannot edit an item of a list that has such a null, nor swap it with an idempotency key. One program alone can meet that, with no deploy.
The changelog has the step. To set the field to its default leaves the null.

## Leads

- A null for bytes that comes back as `""` counts as converted, in a Go type that decodes itself and in a pydantic model. So an edited item is refused, though Go reads the two alike.
- In a pydantic list of unions, an item that overlooks a field for another reason hides one that overlooks it for a long number. The read passes, and a write is still refused.
- TypeScript refuses a schema that both sorts by a nullable field and makes `[]` of another null, if the items differ in nothing else.

## Changed tests

A second reader, a model, has read `b5680473`, which moved the archive's tests to nodes in memory. Confirmed: no assertion changed, and none of those tests restarts a node or reads its files.
No test of that package restores an archive to a real disk any more. The test of `tidewell disaster` does.
