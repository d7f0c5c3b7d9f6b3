# TP7: TypeScript changed values within a list

**Found by** an independent test of the repairs of values.

**It showed** in two ways, each by a coincidence. A first put whose schema sorted a list swapped two codes that differed only in case. And an instant that was another item's day at midnight was stored as that day.

**Cause.** Tidying paired items by position, though the comparison had paired them in sorted order. The guard for days went by path, which a list's items share.

**Fix.** Only the strings that the comparison has named are tidied, by path and value, and the result must read as the same value. Under a path that has whole times too, a day is written back no more often than it is stored.
Code that takes the day from one item and gives it to another still passes, since that cannot be told from a move.

**Tests.** "a first put tidies the strings of a list that its schema sorts, and no others" and "an item's day is lent to no item of a list that has whole times too".
