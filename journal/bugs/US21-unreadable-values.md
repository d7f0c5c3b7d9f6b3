# US21: a swap erased what its type could not read

Found by an independent test of a deploy. Older code swapped by a version that newer code had read, and a deposit was gone.

**Cause.** A value that failed to decode counted as whole.

**Fix.** Such a write is refused in all three SDKs, unless `dropping` has the name `""`.

**Test.** `TestAValueThatDoesNotDecodeIsNotWrittenOver`, and its twins in TypeScript and Python.
