# EE2: an error with its own marshaler and a stack blocked its run

Found by a tester of the fix for XX1, which caused it, on real processes.

**How it showed.** A coded error had a cause tagged `json:"-"`, a `MarshalJSON` that wrote its message, and an unexported stack that the marshaler ignored. Its run was blocked.

**Cause.** The JSON of the copy differed through the cause, so the fields were compared, and the stack had not come back.

**Fix.** The copy is written once more with the original's tagged fields. If that gives the same JSON, the marshaler has no use for its type's unexported fields, and they need not come back. All others still must.

**Test.** Two more rows in `TestAnErrorIsRecordedOnlyIfItsFieldsComeBack`, of which one fails without the fix.

**Cost.** Such an error is marshaled twice more when it is recorded.
