# TJ7: a restore without TLS revoked its own nodes' keys

An independent test of the fix of TB1 restored on nodes without `--certs`. With their certificates back, they refused each other.

**Cause.** A restore revokes each of the backup's keys that no new node shows, and a node without TLS shows none.

**Fix.** Such a node keeps the keys that the backup has for its address. At a new address it needs a new certificate. To revoke nothing
in a restore without TLS would have brought TB1 back.

**Test.** `TestARestoreWithoutTLSSparesTheKeysOfItsOwnAddresses`.
