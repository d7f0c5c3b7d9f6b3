# TP7: TypeScript changed values within a list

**Found by** an independent test of the repairs of values.

**It showed** in two ways, each by a coincidence. A first put whose schema sorted a list swapped two codes that differed only in case. And an instant that was another item's day at midnight was stored as that day.

**Cause.** Tidying paired items by position, though the comparison had paired them in sorted order. The guard for days went by path, which a list's items share.

**Fix.** The tidied form is stored only if it reads as the same value. That is asked only if a list was reordered, since it [brought TL5 back](TL4-TL5-a-first-put-filled-in.md). Under a path that has whole times too, a day is written back no more often than it is stored.
Code that takes the day from one item and gives it to another still passes, since that cannot be told from a move. In a list that has only days, a new item at a stored day's midnight is a day too.

We first tidied by path and value. An independent test (TSX4) showed that this refused a list in which only one of two equal strings is tidied, and it was taken back.
A schema that both tidies and sorts a list still cannot write back what it has put untidy. That is open, and [a fix was taken back](a-type-that-sorts-reordered-a-list.md).

**Tests.** "a first put changes no string of a list that its schema only sorts" and "an item's day is lent to no item of a list that has whole times too".
