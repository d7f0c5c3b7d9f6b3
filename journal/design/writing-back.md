# Write back only what the type preserves

**The problem.** Format 13 [put converted values back](reading-in-part.md#what-is-the-codes-own-write). For that it had to guess which leaf of an edited value
was which, and thirteen bugs in plain use followed. A prototype's random test edited 3,000 values: that code silently changed 1,107 with dataclasses,
1,444 with pydantic and 1,531 with zod. The prototype of this rule changed none.

**The rule.** A value may be written back only if its type, reading and writing it unchanged, gives what is stored. Only cut times are put back, and `dropping`
overrides. [The protocol](../../docs/protocol.md#8-values-and-failures) lists the differences that pass. Each SDK has one comparison for puts, swaps and inputs.
The prototype kept the search for unknown fields beside it, with its own pairing of a list's items. That is gone too, except where Python chooses a union's type.

## Details that had to be decided

| question | answer, and what was rejected |
|---|---|
| Which lists may change their order? | All, which is wrong for a list that a type sorts. [A guess at which are sets](../bugs/a-type-that-sorts-reordered-a-list.md) was taken back. |
| How are a set's items paired? | In their order, or else sorted by the leaves that both sides have and that are not zero. The prototype asked for equal items, so a set in a map's order whose items had gained a field passed by chance. A full matching would be quadratic. |
| What does a first put store? | What the code has given, unless the type only tidies it: the space around a text, or its case. Only those texts change, and a further read must lose nothing. Empty parts were tidied too, which changed zeros and stored the clock (TL4, TL5). Go still fills in an empty text, since an enum that was left unset could otherwise not be written back. If that text is a coarse clock's, a repeat can be refused. So a schema that trims can write back its own value. At first any stable conversion was stored, which put an enum's fallback in place of a new value (TG6). Nothing tells that from a clamp or a rounding, so those are stored as given too, and a later write-back is refused. To refuse the first put, as Python does, would stop a gateway that reads nothing. Only keys and inputs are treated so. |
| A value that does not decode? | Refused, of whatever kind it is. Go still lets a write mend a missing required field, since it can compare the rest. A handle for one text, truth or whole number reads nothing before a swap, and nor does TypeScript's plain JSON. |
| `5`, which pydantic writes as `5.0`? | Each such whole number loses its point again. A swap with an idempotency key sends Go's spelling then, which its repeat tries too. Go does the same for a type that writes `5.00`, but its keyed swap is refused (TL8). |
| A float32 that is stored with a float64's digits? | Refused, where it used to pass. A reader with a float64 would get another number. |
| Does Go put times back? | Yes, for a type of the user's that cuts them. The prototype refused those, so the SDKs' verdicts differed. |

## Bytes that vary

The prototype refused gob with a map 7 times in 100. Gob also numbers its types anew in each process, so it is recognized, and always refused.
Any other form of a type's own is written 256 times if its value has a map of several entries, and is refused if that ever differs. A type that has passed is not
tried again. Refusing each type that holds a map would be plainer, but an encoder that sorts would then need `Dropping("")`, and lose all protection.
Gob within another form, with no map, is still judged by its bytes, which may differ after a restart.

## What a caller has given

A higher version may convert what a lower one has made, but each continue-as-new made its worker the maker of all. `Finish.given_names` has the names
under which a caller's leaf has kept its value. They went in `passed_on` at first, to spare a format, but format 13's SDKs check no input that has one (TL1).

| option | why not |
|---|---|
| One mark for the whole input | Every loop begins with a caller, so no version could convert anything. |
| Paths | A record that moves would lose its guard. |
| Checksums of the values | All SDKs would have to spell each leaf alike, and a list would grow with the input. |

A value that leaves its name guards each name under which it then stands, unless it is a zero. An input without `given_names` counts as all given, since
format 13's SDKs send none (TG2). So "none" is now one zero byte.

Names guard too much where a made and a given leaf share one, and `dropping` lifts that. The next input of a worker of format 13 is all given again.

## What is left

These are silent, and each has a test in `converted_open_test.go` and [a reason why it stays](../bugs/three-values-that-look-alike.md). [The needless refusals](../bugs/TL2-TL3-TL6-TL9-open-refusals-of-values.md) have checks.

- Code that replaces a time with another that its type reads as the same leaves no trace, and the first one's last digits stay. So it is if an edit makes a record
  equal to another as that was read. Only a refusal of all values with two such times would end that, and Go often writes two within a millisecond.
- A caller's value that is moved and changed, or copied and changed later, counts as made by the code.
- A type that sorts a list [cannot be told from a set](../bugs/a-type-that-sorts-reordered-a-list.md).
- A `string` reads the `null` of a nil `*string` as a text. The text "null" has always been stored so.

## Speed

The SDKs' own work, without the network, before (`f3fb8e5f`'s SDKs) and after. A small value has one record and 86 bytes, and a large one 5,000 records and 340 kB.
A record has a number, a text, a time and a float. A foreign value has another order and spelling in Go, and nanoseconds elsewhere. Each figure is the range of three runs in
turn, on three cores of a crowded machine whose speed swung by up to 80%. A run gives the best of several loops of 40 or 50 ms.

| | read | put without a read | put after a read | the same, over a foreign value |
|---|---|---|---|---|
| Go, plain, small (µs) | 0.6–1 → 0.6–1 | 0.4–0.7 → 0.4–0.8 | 1.1–1.5 → 1.5–2.7 | 26–28 → 9.7–17 |
| Go, with an enum, small (µs) | 0.8–1.1 → 0.6–1.1 | 1.6–1.9 → 2.2–4.4 | 5.7–8.8 → 3.7–7 | 47–77 → 12–23 |
| dataclass, small (µs) | 11–12 → 7.6–12 | 18–18 → 12–19 | 54–59 → 45–72 | 28–43 → 33–54 |
| pydantic, small (µs) | 11–16 → 11–17 | 23–34 → 22–36 | 60–85 → 61–107 | 281–475 → 224–360 |
| TypeScript, with a `Date`, small (µs) | 1.4–2.5 → 1.5–2.7 | 6.5–11 → 9.8–12 | 22–37 → 14–18 | 141–235 → 54–68 |
| Go, plain, large (ms) | 6.6–6.7 → 4.1–6.7 | 1.8–2.6 → 2.1–2.7 | 3.2–4.5 → 8.1–13 | 48–65 → 27–49 |
| Go, with an enum, large (ms) | 4–7 → 4–7 | 6.3–10 → 12–20 | 24–33 → 19–30 | 211–249 → 41–66 |
| dataclass, large (ms) | 19–34 → 19–37 | 43–64 → 38–66 | 97–165 → 96–169 | 61–111 → 62–123 |
| pydantic, large (ms) | 27–45 → 27–45 | 45–83 → 45–85 | 118–216 → 118–216 | 592–1001 → 419–744 |
| TypeScript, with a `Date`, large (ms) | 5.8–6.3 → 3.4–4 | 29–31 → 29–29 | 58–104 → 38–39 | 363–526 → 159–212 |

Reads do the same work as before. A Go put after a read now always decodes and encodes the stored value, where a comparison of names had been enough for a plain type.
That shortcut had hidden WU4, WU5 and US29. A put without a read pays for one more reading if the type has code of its own. At first that tripled TypeScript's time,
until equal bytes spared the codec its search for losses.
