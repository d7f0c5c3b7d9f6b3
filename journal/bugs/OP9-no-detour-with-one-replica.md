# OP9: with one replica, no detour was tried

Found by an independent test. Third nodes were drawn only from shared groups.

**Fix.** If those are few, any others are added.

**Test.** `TestNodesThatShareNoGroupStillHaveHelpers`. It was not tried on a real cut link.
