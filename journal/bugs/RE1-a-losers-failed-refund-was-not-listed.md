# RE1: a loser's failed refund was not listed

Found by an independent record of random workflows.

**Cause.** The error had no line break before the words that home looked for.

**Fix.** [Rule 3](../design/four-rules-for-runs.md). The join reports it.

**Test.** The story `owed` in all three SDKs, and the ledger of debts in `TestFamilies`.
