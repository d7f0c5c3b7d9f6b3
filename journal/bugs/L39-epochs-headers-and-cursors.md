# L39: two epochs were dropped, and two ambiguous inputs were accepted

Found by a tester, by reading.

**How it showed.** A recorded `truncated` error came back with its offset and without its epoch. `keelson stream read` printed offsets and no epoch. Of two different namespaces, idempotency keys or sessions in a request's headers, the second was ignored. `kv watch --cursor ''` began at the present.

**Cause.** The epoch was added after both, and nothing checked the two inputs.

**Fix.** Both SDKs record the epoch. `stream read` names it on standard error, unless it is 0 or the one that was given. The headers and the cursor are refused as `invalid`.

**Test.** `TestARecordedErrorKeepsTheEpochOfItsOffset`, `TestWhatWouldBeIgnoredIsRefused`, `TestAReadNamesTheEpochOfItsOffsets` and `TestAnEmptyCursorIsRefused`. TypeScript only writes these details, and has no test of the new one.

**Cost.** One more field in the details of such a failure.
