# KO11: an attempt's token could pass in another namespace

A reading of checkpoints found it.

**Cause.** A token had the run's id, the epoch and the call's place. Two namespaces could have all of those alike, though only in two partitions, since
an epoch grows with its partition. That was not brought about.

**Fix.** From format 14 on, a token that leaves its worker begins with a hash of its namespace. `Command.Address` compares that and takes it off, so logs and views are as before.

**Test.** `TestATokenIsOfNoUseInAnotherNamespace`.
