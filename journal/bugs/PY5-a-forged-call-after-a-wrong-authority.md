# PY5: a stranger could move leads, once a node had another authority's certificates

**How it showed.** With one forged request a second to that node's `/livez`, the terms of its groups rose by 52 in 40 s, and 1 of 57 puts failed.

**Cause.** A leader's call shows no certificate. The fix for [VX1](VX1-a-forged-call-moves-leads.md) disbelieved it only after an expiry, which is one of
many reasons for which peers refuse a node.

**Fix.** Whoever dials a link sends a secret for that peer in a header, after both certificates have been checked. A call counts only with a secret of that pair.
So it no longer matters why a node is refused, which covers a revoked key too. The rule about expiry is gone, with its test.

**What was dropped.** The first version sent the secret as a message on each Raft link. That needed a new field and a hook through three packages, for the same effect.

**Test.** `TestOnlyACallWithTheSecretOfALinkIsBelieved`. `TestALeaderThatTakesNoNewConnectionsHandsOverWhileTheThirdNodeIsDown` shows that true calls still count.

**Cost.** Amid an upgrade, a new follower ignores an old leader's call. That matters only if the leader also takes no connections, and no third node is up.

**What is left.** By reading, a follower that has lost the old authority still takes the lead once, on a true call, while the third node is down.
