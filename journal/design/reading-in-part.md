# Values that are read in part

**The problem.** Older code skips a field that its type lacks, and would erase it by writing the value back. Format 12's Go SDK carried such
a field into the new value. For that it had to know whether a struct had been edited, moved or replaced, and those leave the same memory. So it
went by pointers, types and contents. Each guess either misplaced a field (SX5), lost one (CY1, GO6, SY5) or refused sound code (SD3, SX6, TY7, ZX2),
and most fixes made the next bug.

**The rule.** A put after a read, a swap and a continue-as-new are refused if the type would not write back all of the stored value. Only the
type and the stored bytes decide. A struct that is to keep unknown fields has a place for them, `keelson.Rest`, and the language then moves them with the struct.
The carrier and its search for moves are gone. [The guide](../../docs/guides/changing-code.md#changing-a-type) has the rule for users.

## The options

| option | what came of it |
|---|---|
| Go on carrying, with better guesses | Rejected: an edit and an assignment cannot be told apart. |
| Refuse every read of an unknown field | Rejected: it would stop every consumer during a deploy. |
| Carry nothing at all, as a prototype did | It deleted 749 lines and added 116. But every rollback would stop the older writers of a key, though a field at the top needs no guess: it belongs to the key. So those are kept, also when the type has a `Rest` and the code puts a new value. A member of the written `Rest` wins over the key's. |
| Refuse a read that has an unknown field and lacks a known one, as a rename does (KN16) | The prototype did. Sound code would lose old records and signals. Its check also slowed decoding without a shape from 1.4 to 7.6 µs, and failed a step where the run must be blocked. The tag `keelson:"required"` took its place, and costs only the types that have it. |
| Keep the top of a next input too | Not done. An input belongs to no key, and a loop may mean to start afresh. |
| Block only at a continue-as-new, and never at the start | Not done. Older code would then act for a whole generation on an input that newer code has made, as if the new field were not there. |

With a `Rest`, the prototype gave the newer code's value in 6,000 of 6,000 seeded edits. The test that replaced it,
`TestOlderCodeWritesWhatNewerCodeWouldWithARestAndIsRefusedWithout`, makes three edits of each of 3,000 values. With a `Rest` all give the newer code's
bytes. Without one, exactly those with an unknown field are refused.

## Details that had to be decided

- **A type that decodes itself** is read and written back, and compared. The prototype missed an unknown `false` there, since such a type may leave out zeros. A member now counts
  as lost unless the type declares it or writes it back.
- **Long decimals.** A number is safe if it is a spelling of a float: its shortest form, or the float to as many digits as the number has. That lets SY3's 9.300000000000001 pass.
  A whole number must keep its very value, since 2^60 is a float and would come back as 1152921504606847000. An untouched long number in an `any` used to be carried, and is now refused.
- **Two names for one field,** as `id` and `ID`, or `1` and `01` in a map of numbers, lose one of the two values, and are refused.
- **`Dropping` also empties a `Rest`** of the named fields. Otherwise a removed field would stay for ever.
- **A `Rest` that would not work is refused:** one without its tag, one that is embedded and so takes over the struct's encoding, and one that holds the name of a field.
- **A missing required field** blocks a run by the path of a misuse, so that neither a step's last attempt nor code that replaces the error can record it. A signal that lacks one is set
  aside like any other that does not decode, or each sender could stop the run.
- **An input with `passed_on`** has fields of a first input in it, so it counts as one. Each SDK decides that. At first the views hid its version,
  which [made older SDKs lose fields](../bugs/values-in-format-13.md).

## What is left

- A `Rest` keeps its fields only in the value that was read. Code that builds its next input or an inner struct anew drops them without a word, as newer code would that left the field out.
  To notice that would be to judge the edit.
- A `Rest` is written after the known fields. A swap by value from newer code conflicts if its new field is not the last.
- A copy to another key, a job, a child or a result is not checked, since nothing says where a value came from.

## What is the code's own write

This was the design of format 13, which [a plainer rule](writing-back.md) has replaced. [A converted value](../bugs/converted-values.md) kept its stored form. These four cases are rules, which the guide states.

| rule | why |
|---|---|
| To set a field to the value that it was read as is no change. | It leaves the same memory as not touching the field. The other answer would write every fallback back. The stored value stays, and `dropping` forces the write. |
| A text or a number that the code changes is written as the code has it. | The code has chosen the new value, and no rule says where a part of the old text would belong in it. A number with more digits than its float is refused before that. |
| A higher version writes a next input as it has converted it. | Its author knows the lower version's values, so that is a migration, like the dropping of a field. |
| A user's encoding that is not JSON writes back what it has converted. | It is the user's type, and what it loses is its own loss. Go still refuses a form with a piece cut out. TypeScript compares nothing there, and Python has no such encodings. |

No sound comparison was found for the last. These were thought through, and not built:

| option | why not |
|---|---|
| Refuse a changed value if reading and writing gives other bytes | Gob's maps, protobuf and a nonce give other bytes each time. |
| The same, but only for an encoder that repeats itself | A decoder must go on reading older forms. `01 07` that comes back as `02 07` is a form's new version or an enum's fallback, and the bytes do not say which. Every old key would be refused after a change of form. |
| Compare the two decoded values | Both have the fallback. |
| Keep the stored bytes if the value is unchanged | It guards only writes that change nothing, and undoes the pass that rewrites all keys in a new form. |

## Speed

Nanoseconds for a value of 86 bytes, as the least and the median of nine runs in turn, on a crowded machine. `BenchmarkAccount` in `internal/client/codec` has the new side.

| | before | after | after, with a `Rest` |
|---|---|---|---|
| decode by a shape | 663, 843 | 606, 881 | 735, 848 |
| decode with fields in another order | 1,687, 2,403 | 1,679, 2,580 | 1,820, 2,556 |
| encode | 417, 480 | 375, 492 | 360, 504 |
| check a put that has the stored names | 286, 378 | 411, 491 | 302, 391 |
| check one that has them in another order | 14,900, 23,400 | 21,300, 25,800 | 23,600, 25,500 |

Decoding and encoding allocate as before, and differ by less than the noise, which is about 25%. The usual check allocates nothing, where it allocated once. It now also scans for long numbers if the type
has a float. Shapes know a `Rest`, and leave a value to the JSON package only while that holds something. At first a `Rest` made decoding in another order
about 60% slower, because it set off the regular expression that looks for long whole numbers. A plain loop now rules most data out before that.
