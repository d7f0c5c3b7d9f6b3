# TJ6: a restore cannot revoke a key that a node took after the backup

An independent test of the fix of TB1 renewed a node's certificate, removed the node, and restored an earlier backup. The renewed
certificate then read all data.

**Cause.** Nodes refuse the keys on a list, and believe any other that the CA has signed. The backup has never seen this one.

**Open.** No list that is made from the backup can hold the key. A fix would admit only known keys, or refuse those signed before the
restore, which changes how nodes join and renew. Neither was tried. The manual says to replace the CA.

**Test.** The check `TJ6` among the open bugs.
