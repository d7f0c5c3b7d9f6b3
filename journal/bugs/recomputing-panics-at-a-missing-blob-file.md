# A replica that lacked a blob file could panic as it opened

The simulator found it, with seed 50, once a change to elections had given that seed another story.

**Cause.** A store that fails to open is asked whether only its own rows are damaged. That read them without first looking for its blob files, and Pebble panics at a read of one that is missing.

**Fix.** `CanRecompute` looks for them first. The replica is then rebuilt from its peers.

**Test.** `TestAStoreThatLacksABlobFileIsNotRecomputed`.
