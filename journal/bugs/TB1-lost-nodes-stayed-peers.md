# TB1, KN44: lost nodes stayed peers, and a recovery forgot revocations

An independent test restored a backup from before a node's removal. That node's certificate then read all data. A recovery had the same
hole for the nodes that it gave up, and one of the directory could make a revoked token good again.

**Cause.** Both dropped nodes from the layout without their keys being revoked. Only a restore suspended tokens.

**Fix.** Both revoke the keys that no remaining node uses. A recovery of the directory suspends all tokens. That costs availability:
programs with tokens are refused until those are reinstated. A backup cannot know of a node that joined after it.

**Tests.** `TestARestoreRevokesTheKeysOfTheNodesThatItLeavesOut`, `TestARecoveryForgetsNoRevocationAndRevokesTheLostNodesKeys`.
