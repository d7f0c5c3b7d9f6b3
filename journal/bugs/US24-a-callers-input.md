# US24: a raised version converted what a caller had given

Found by an independent test of a deploy. A loop kept `ferry` under version 0, and stored `unknown` under version 1.

**Cause.** Each continue-as-new made its worker the maker of the whole input.

**Fix.** A next input [says which names are still the caller's](../design/writing-back.md#what-a-caller-has-given).

**Test.** `TestAHigherVersionConvertsWhatALowerHasMadeAndNotWhatACallerHasGiven`, between each SDK and another. The tester's own check expects version 0 to put a fallback back, which is now refused, so it gives no verdict. In this test version 0 keeps the mode, and version 1 has the fallback.
