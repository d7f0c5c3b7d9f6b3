# CC1: a revoked admin token could still revoke other tokens

Found by a tester of the operator's tools, on real processes.

**How it showed.** An admin's token was revoked while one node was cut off. Its holder then sent `token revoke` for another token to that node, where the request waited. When the node was in touch again, it heard of the first revocation, and then applied the second.

**Cause.** A revocation is not canceled when its caller's token ends, since a token may revoke itself. Nothing else looked at the token once the request had been let in.

**Fix.** Every change of the layout that a token asks for is refused if that token has ended in the layout that is being changed. That check is atomic with the change.

**Test.** `TestARevokedTokenRevokesNoOtherThroughANodeThatHearsLate`.

**Cost.** None.
