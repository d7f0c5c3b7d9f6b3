# KO1: an encoding that is not JSON erased what it skipped

Found by an earlier review. Older code wrote back a binary form without a newer field's bytes.

**Cause.** Go guessed from counts of bytes, and TypeScript compared nothing.

**Fix.** The bytes must come back, and [a form whose bytes vary](../design/writing-back.md#bytes-that-vary) is refused each time.

**Test.** `TestNoVerdictDependsOnChance`, and "a swap erases no value that its codec rejects, and no bytes that it skips".
