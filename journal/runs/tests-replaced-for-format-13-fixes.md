# Tests replaced for format 13: the fixes of keys

A second reader, a model, read the diff of `TestAMismatchSaysWhatBecameOfTheFirstRequest`. **Confirmed, and stricter.**
The lost case demanded "carried out" of an update that nobody had read, which is untrue. The signal's case is unchanged.
`TestAMismatchSaysThatAnUpdateWasCarriedOutOnlyOnceItWasAnswered` demands the code and the text for an unread, an answered, a rejected and an unanswered update.
It fails when the old text is put back for all of them.
