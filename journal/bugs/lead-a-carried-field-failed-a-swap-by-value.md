# A field that older Go code had carried failed every swap by value

An independent test of the Go client saw it. Newer code's swap conflicted with the value that it had just read.

**Cause.** The field was put at the end of its object, and the cluster compares bytes.

**Fix.** It keeps its place.

**Test.** `TestNewerCodeCanSwapByValueAfterOlderCodeHasCarriedItsField`.
