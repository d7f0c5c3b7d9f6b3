# A type that sorts reorders a stored list, and TSX4

**Found by** the author of [the rule for writing back](../design/writing-back.md), as one of its remainders. An independent test (TSX4) found that a schema which tidies and sorts cannot write back its own list. Both are open.

**It shows** as `[2,1]` that becomes `[1,2]` in an edit of another field, in all three SDKs.

**Cause.** The comparison lets any list change its order, since a set has none and JSON spells both alike.

## The fix that was taken back

[The attempt](../alternatives/guess-which-lists-are-sets.patch) refused another order unless the type seemed to read a set.

| SDK | it took for a set |
|---|---|
| Go | a type that is no slice or array, and holds a map or no slice at all. Also a list whose order varied within 256 readings. |
| Python | a `set` or a `frozenset` of that name in the value that was read |
| TypeScript | a `Set` or a `Map` of that name |

A refusal alone would have stopped each program that appends to a list which its own type sorts. So a first put in Go and TypeScript sorted too, which ended TSX4. Go's also left out a blank text or an empty struct.
An independent test on real processes found:

| id | what it showed | cause |
|---|---|---|
| UG1 | A confirmed Go put silently lost a set of which its type read no member. | A `map[string]struct{}` passed for an empty struct. |
| UG2 | Go could not edit about two thirds of the values that it had put with a UUID. | [An older gap](UG2-digits-kept-a-put-from-being-tidied.md) left them unsorted, which had done no harm. |
| UG3 | After one put of another key, one in eight equal edits was refused. | One value's verdict on shuffling was kept for the whole type. |
| UG4 | Five ordinary types still reordered a list. Two had no set at all. | Go looked for maps within the items too. The others went by a field's last name. |
| UG5 | Python refused a declared set for its order. | A wrong pairing of its items looked like a reordering within them. [Its second case](UG5-a-default-upset-the-pairing-of-a-set.md) was older. |
| UG7 | A new process's first 32 puts of 380 kB took a minute. | Each read its value 256 times. |

So the guess did not end the bug, and brought five others, of which one lost data. Each repair would have been another guess at what a user's decoder means.
A plain rule would refuse every change of order, and have users name their sets in `dropping`. That would stop ordinary programs with sets, and was not built.

**Tests.** `TestATypeThatSortsAListDoesNotReorderIt` is expected to fail, and `make open-checks` shows TSX4. `TestAFirstWriteLeavesOutNoSet` guards against UG1.
