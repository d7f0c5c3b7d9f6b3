# UG5: a default upset the pairing of a Python set

**Found by** an independent test of [a fix that was taken back](a-type-that-sorts-reordered-a-list.md). This case was older, though format 13 passes it.

**It showed** as a refused edit of another field, if a stored set had an item without a field that its other items had, and that field had a default.

**Cause.** Items are paired in a sorted order. The added default was sorted by on one side only.

**A fix was taken back, so this is open.** It let the leaves that both sides have equally often decide first (`d81ee204`). Sorted lists with such items, which had been refused by this accident, were then reordered silently.
An independent test also generated 40,000 cases. In 13 that had been refused, two times that are cut to one value now paired with the wrong items. A refusal is the lesser evil.

`make open-checks` shows it. TSX4's open check has TypeScript's case. Go's is from reading, and needs a set with its own decoder.
