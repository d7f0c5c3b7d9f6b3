# RE6: a denied write was said to have an unknown outcome

A record of tokens that were tried under faults found it.

**Cause.** After a lost copy, every refusal that did not come from the log became unknown.

**Fix.** `denied` stays not applied, since a token's right never changes. `invalid` and `too_large` stay unknown: another node may know another format.

**Test.** `TestAWriteThatItsTokenMayNotMakeIsNotAppliedThoughACopyWasLost`.
