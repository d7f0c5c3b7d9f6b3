# KO11: an attempt's token could pass in another namespace

A reading of checkpoints found it.

**Cause.** A token had the run's id, the epoch and the call's place. Two namespaces could have all of those alike, though only in two partitions, since
an epoch grows with its partition. That was not brought about.

**Fix.** From format 14 on, a token that leaves its worker has a hash of its namespace, which the run's partition compares. TK7 says where it stands.

**Test.** `TestATokenIsOfNoUseInAnotherNamespace`.
