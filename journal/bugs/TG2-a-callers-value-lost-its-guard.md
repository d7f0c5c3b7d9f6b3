# TG2: a higher version still converted a caller's value

Found by an independent test of the rule for writing back. `ferry` became `unknown` after format 13's SDK had passed it on, or after it had moved to another field.

**Cause.** An empty `passed_on` meant both "none" and "not known", and a value was followed only under its own name.

**Fix.** Empty means that all may be given, and a value that moves guards its new name. The cost: for a loop that is live at the SDK's upgrade, a higher version needs `dropping` to remove a field.

**Test.** `TestAHigherVersionConvertsWhatALowerHasMadeAndNotWhatACallerHasGiven`, and `TestAHigherVersionConvertsOnlyWhatNoCallerHasGiven` for Go's empty `passed_on`.
