# KN44: a revoked token worked again

Found by a reading of the manual. After a restore, a token that was revoked since the backup was good again. So it was on a node that had just started from an older disk.

**Cause.** A revocation is only in the layout, and an older copy of that cannot know of it.

**Fix.** A restore suspends every token, and `token reinstate` ends that. Refusing the restore until the operator has decided was weighed too, but would stop scripts in a disaster. A node asks the directory once before it accepts its first token. No fix is possible for a node that reaches nobody, or for a recovery none of whose nodes has the revocation: the same layout is right in a history without it, and tokens are promised to work while the directory is down.

**Test.** `TestOnASecureClusterBothNeedAnAdminAndTokensAreCarriedOver`, `TestANodeAsksTheDirectoryBeforeItTrustsTheTokensOnItsDisk`.

**A node that refuses** all tokens once it has reached nobody for long was weighed. It would end the stale reads that a cut-off follower
promises to good tokens, and stop the survivor of two nodes. The revoked token would still work until then.

"a node that reaches nobody refuses a revoked token" (a test until format 13) shows what is left, and is expected to fail.
