# HH1: followers needed a turn for entries that their leader made without one

Found by a tester of the fix for L25, which caused it, on real processes.

**How it showed.** Under puts of about 65,400 bytes to 48 partitions, followers fell up to 256 MB behind in each. A failover then took 7 to 15 s.

**Cause.** A leader needs no turn for commands of up to 64 KiB. A follower needed one for an entry of over 64 KiB, and the framing made such entries just that.

**Fix.** A follower needs a turn only above 96 KiB. The same run then failed over within 0.4 s.

**Test.** `TestFollowersNeedNoRoomForAnEntryThatNeededNoneOnTheLeader`.

**Cost.** Entries between those sizes are applied without a turn.
