# TLL3: a long lineage and a reused name hid an heir

Found by an independent test of the repair of TMM3. After seven rotations and a new token of the first name, `token revoke --made-tokens end` missed a descendant.

**Cause.** A lineage that was cut counts for older admins, and that name's token was newer now.

**Fix.** A token that takes a name over keeps the id of the first admin that had it. A name that was reused before format 14, or whose entry has made room in a full list, has no such trace.

**Test.** `TestARevocationEndsAllDescendants` no longer skips a stolen token whose name was reused after the raise.
