# TD7: a changed retention gave a start that was sent again new keys

Found by an independent test of format 14's rules for runs, on real processes. Nothing paused it.

**Cause.** The length of the period was the retention, and the doubt ended by the old one.

**Fix.** Periods are a day at most, and the doubt lasts for the longer of the two. [The keys of a start that is sent again](../design/keys-of-keyed-starts.md) says what is left.

**Test.** `TestAChangeOfALongRetentionKeepsTheKeysOfAKeyedStart` and `TestAKeyedStartIsPausedForAsLongAsARaisedRetentionLasts`.
