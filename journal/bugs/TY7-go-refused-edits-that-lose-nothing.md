# Go refused edits that lose nothing

**Found by** an independent test of the fixes to the SDKs.

**How it showed.** Four kinds of put that the last release wrote correctly failed with "would erase".

**Causes and fixes.**

- A changed `[]any` was refused for any long decimal. Now the number must still be in the value, and not be a float64 in 17 digits.
- A duration in a longer spelling looked like a text with a lost field. Two texts that parse as one duration are now equal.
- So did "1500g" for "1.5kg". Each byte of a short text is now changed in turn, and a type that notices every change has lost nothing.
- Counts that went from 5 and 4 to 4 and 3 looked like a move. A move between places with the same unknown fields now passes.
- A map's entry whose only text changed looked replaced. Its key names it, so a change of one field is now an edit.
  The cost is that a new entry under that key, which differs in just that field, gets the unknown fields, as in the last release.

**What is left.** The counts are still refused if their unknown fields differ, since a real move writes the same bytes.
So is a longer spelling of a struct's own text with a byte that the type ignores, or with no digit.

**Tests.** "an edit is refused only if it may lose something". The others went with the guesses at shorter forms, which [a plainer rule](../design/writing-back.md) now refuses.

**Since format 13** this falls under [the rule for values that are read in part](../design/reading-in-part.md), whose tests have replaced the Go tests that are named in quotes.
