# TO4: a restore without TLS spared a removed node's key for good

Found by an independent test of the fix of TJ7. A new machine had a removed node's address. After a restore without TLS, the removed key read data and made an admin's token.

**Cause.** A node that shows no key gets those that the backup has for its address, and nothing ever took them away.

**Fix.** Such keys are marked as presumed. Once all those nodes have shown theirs or are lost, the directory revokes the ones that nobody uses. It waits for all, since machines may have swapped addresses.

**Test.** `TestPresumedKeysThatNoNodeUsesAreRevokedOnceAllHaveShownTheirs`.
