# OT8: a woken process took its successor's seat

Found by an independent test of operations. While its successor restarted, a replaced process joined each group as a new member, and the successor's members were removed.

**Fix.** A leader lets a caller join in place of a voter only once the node's address is known to lead to that process. The cost: an empty node that takes no connection, even through a third node, is not rebuilt.

**Test.** `TestAProcessThatMayHaveBeenReplacedCannotTakeItsNodesSeat`.
