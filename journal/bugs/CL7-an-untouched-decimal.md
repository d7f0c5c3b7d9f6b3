# CL7: a transaction rounded a long decimal that it never touched

An independent test of the clients found it, in a `map[string]any`.

**Cause.** Only the names of the stored and the written value were compared.

**Fix.** Digits that a float64 in an interface lacks are carried over like an unknown field, unless the code has changed the number.

**Test.** `TestAnUntouchedNumberInAnInterfaceKeepsItsDigits`.
