# UG5: a default upset the pairing of a Python set

**Found by** an independent test of [a fix that was taken back](a-type-that-sorts-reordered-a-list.md). This case was older, though format 13 passes it.

**It showed** as a refused edit of another field, if a stored set had an item without a field that its other items had, and that field had a default.

**Cause.** Items are paired in a sorted order. The added default was sorted by on one side only.

**Fix.** The leaves that both sides have equally often decide first. The former order breaks ties.

**Cost.** A list with such items that a type sorts was refused by this accident, and is now reordered like any other.

**Left.** Go and TypeScript pair as Python did. The fix was not carried over, since it would chiefly let more sorted lists pass there. TSX4's open check has TypeScript's case. Go's is from reading, and needs a set with its own decoder.

**Test.** `test_a_set_passes_in_any_order_though_only_some_of_its_items_gain_a_default`.
