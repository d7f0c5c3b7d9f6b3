# OX4: a restore onto nodes of format 9 said that tokens were refused

An independent test of the operator's tools found it. A revoked token worked.

**Cause.** The nodes suspend the tokens, and the command's words were a constant.

**Fix.** The words follow the format of the new cluster.

**Test.** `TestARestorePromisesSuspendedTokensOnlyOfNodesThatSuspendThem`.
