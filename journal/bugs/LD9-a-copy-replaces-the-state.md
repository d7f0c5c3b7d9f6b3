# LD9: an operator's copy replaced the state

Found by an independent test. Any name with the prefix counted, and the others were deleted first.

**Fix.** Only exact names count, and older states go after the newest has opened.

**Test.** `TestAnOperatorsCopyBesideTheStateIsLeftAlone`.
