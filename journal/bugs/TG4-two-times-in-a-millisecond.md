# TG4: two times in a millisecond refused an edit of neither

Found by an independent test of the rule for writing back. An order and its payment each had an `updatedAt` from Go.

**Cause.** A time in an edited record was known only by its name and its cut value.

**Fix.** Its path decides, if all the times that are read as that one then stand under the paths that they had. Times in one list, and those that move, are still refused.

**Test.** `TestAnEditThroughATypeIsThatOfThePlainJSONOrIsRefused` now allows a refusal only for those.
